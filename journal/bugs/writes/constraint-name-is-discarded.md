# The name of a primary key or UNIQUE constraint is discarded

Found by an independent, model-run test of clients and connectors.

**How it shows.** After `CONSTRAINT pk_stock PRIMARY KEY (id)`, `ON CONFLICT ON CONSTRAINT pk_stock` fails with `42P10`, and so does `stock_id_key` for a `UNIQUE` constraint.
SQLAlchemy sends that form for a named `constraint=table.primary_key`. The catalog shows both as the primary key `stock_pkey`, so Alembic proposes to add the `UNIQUE` constraint again.

**Cause**, by reading. `plan/ddl/table.rs` keeps only the columns of a key. `check_conflict_target` (`postgres/src/plan/insert.rs`) and `add_primary_key`
(`system/pg_catalog/relations.rs`) derive the name from the current name of the table.

**Fix.** Open; none was attempted. The catalog must store the name and the kind of the constraint.

**Test.** In `writes/test_upserts.py`: `test_upsert_accepts_the_name_of_its_constraint`.
