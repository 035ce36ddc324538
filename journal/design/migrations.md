# Schemas, renames and dropped columns without coordination

dbt stopped at `ALTER TABLE ... RENAME` and at temporary tables, Alembic at `DROP COLUMN`, and pg_dump and postgres_fdw at `search_path`.
Each feature needs one merge rule, and the catalogs of release 0.1.0 must open unchanged. Their entries are encoded without field
names, so every new statement is a new variant, and a superuser's table in `public` still uses the old one.

The options below that were not chosen were rejected by reasoning, and not built.

## Names

A name was a list of the tables created with it, of which the last holds it. That became a list of *claims*: a `CREATE` or a `RENAME`.
Columns use the same structure.

| question | options | choice |
| --- | --- | --- |
| does a loser get the name back when the winner leaves it? | yes; no | no. Otherwise dbt's swap, which renames the old table away and the new one in, fails at its second step |
| what makes a repeated `CREATE` a new table? | the id of the last table with the name; the id of the last claim | the claim. A table can leave a name and return, and the next `CREATE` would then repeat the id of a dropped table |
| how are two changes of one property ordered? | a version number; the id of the replaced change | the id. With numbers, the side that changed more often wins and not the later one, and no rule tells which changes were lost |
| how is a schema part of a name? | a pair in every message and file; one string | one string, `analytics.sales`, with the schema stored beside it. Old manifests and conflicts keep their form. The price is that `public."analytics.sales"` cannot exist too |

## Renamed and widened columns

A replica keeps the schema of the first write that it sees, and exports conflicts with those names. If writes carried the current names,
two replicas would export different bytes. So a table has two schemas: writes carry the declared one, and statements see the current one.

## DROP COLUMN

| option | why not, or why |
| --- | --- |
| remove the column from the schema | storage requires the indices of key columns to stay, and a hidden key is behind all declared columns |
| hide it | a change of the primary key copies the whole row, so old values would be written again and look like concurrent writes |
| put a hidden column with another id in its index | chosen. It reads as NULL in old rows, and only writes that have not seen the drop still name the real column |

Those writes are the `dropped_column` conflicts. One trap: a row that is inserted again after the drop differs from the stored one in the
dropped column, so a reload would have listed every row as a `duplicate_key`. A conflict that differs only there is omitted.
The values are not removed from disk, because replicas would have to agree on when.

## Views

A view is text. Rewriting that text at a `RENAME` cannot reach a view that is being created on the other side of a partition. So a view
stores the ids of its tables and columns, and the binder shows them under their old names. A view of release 0.1.0 has no ids. It binds to
the table that held the name at its position in the replay.

A dropped column stays in the view's scope and fails when it is used. Reading it as NULL would turn `WHERE secret IS NULL` into a view of
all rows, and removing it would let its name bind to an outer table. `DROP COLUMN` finds its dependent views by that same error.

A new view reads with its owner's privileges, behind `OFFSET 0` if the reader could not read the tables. A trial with 10 shapes of a failing
cast over 5 views of 100,000 rows (a filter, semi and anti joins, two joins) showed no hidden value in an error. That is a sample, and
no proof for every plan.

## Temporary tables

| option | why not, or why |
| --- | --- |
| in the memory of the session | dbt stages each increment of a model in one, which can be millions of rows, and every write path would need a second form |
| an ordinary table in a private schema | chosen. It costs two catalog entries for ever, and a task that drops what ended sessions have left |

## The cost of DDL

Each DDL commit replayed all earlier entries, for each replica and for the node. The maps that hold history are now persistent (`imbl`), and
an entry that is later than all others is applied to a copy. An earlier one, after a partition, still causes a replay.

Measured CPU seconds of three nodes for each 100 cycles of `CREATE`, `INSERT` and `DROP`, in one run each of a debug build on a busy machine:

| cycles before | 0 | 100 | 200 | 300 | 400 | 500 |
| --- | --: | --: | --: | --: | --: | --: |
| replay | 9.6 | 12.3 | 17.1 | 19.1 | 24.4 | 29.5 |
| incremental | 9.2 | 9.9 | 9.9 | 9.6 | 10.8 | 10.9 |

A profile suggests that the remaining growth is maintenance, which visits the empty state of each dropped table.

## Checks

- Two SQL scripts have results that were recorded from PostgreSQL 15.
- 520 random steps of DDL, writes and restarts, each followed by a join, a scan, a lookup and a view, agreed with PostgreSQL, and left no
  conflict. That script is not in the repository.
- `random_migrations.rs` applies random DDL and writes at three replicas in random orders, and compares their exports.
- Readers at two nodes got 2,411 right answers and no error during 30 swaps of a table and of one of its columns.
- A data directory and a backup that commit 3d36cce had written, with views of views, opened with unchanged privileges. The directory's export was the same.
- pg_dump has the OIDs of `pg_class`, `pg_namespace` and others compiled in, and failed with "schema with OID 11 does not exist" until ours matched.
