# The catalog omits the direction of an index

Found by an independent, model-run test of clients and connectors.

**How it shows.** After `CREATE INDEX ... (sold_on DESC)`, SQLAlchemy reflects an ascending index, so the autogenerate of Alembic proposes to drop and create it.

**Cause**, by reading. `CreateIndexPlan` (`postgres/src/plan/ddl/mod.rs`) keeps only the column names, so `add_index` (`system/pg_catalog/relations.rs`) cannot report a direction.

**Fix.** Open; none was attempted. The catalog must store the direction of each column.

**Test.** In `tools/test_drivers.py`: `test_reflected_index_has_its_direction`.
