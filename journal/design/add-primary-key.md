# ADD PRIMARY KEY copies the table

## Problem

`pg_dump` creates a table without its key, loads the rows, and adds the key last. That statement was refused, so `pg_dump | psql` left every table with the hidden key, and a resent
row counted twice. The key decides a row's partition and identity, so no change of the catalog alone can add one.

## Options

| option | result |
| --- | --- |
| only for an empty table | does not help `pg_dump`, whose rows come first |
| a key for each generation of a table | every reader of the catalog assumes that the key of a table id is fixed: writes in flight, conflicts, backups and older releases |
| copy in the background, and forward late writes | the best for users, but a late write names its row by the hidden key, which the new table lacks |
| **drop, create and copy in one transaction** | chosen |

The chosen form needs no new stored entry. `CREATE OR REPLACE VIEW` already passes a privilege id to a new relation, so grants survive. Views store column ids, which derive from the
table's id, so the transaction replaces them too. The same code gives `SET NOT NULL`, `DROP NOT NULL` and wider number types.

## Concurrent writes

A `DROP TABLE` already lists the writes that it has not seen. But a table that silently lacks rows after an `ALTER TABLE` would surprise anyone, so the statement takes the guard of
`VACUUM FULL`: all nodes must answer, and none may have a write outside the cut of the copy. That guard ran in the statement, which was enough for `VACUUM FULL`. Migration tools wrap
their DDL in a transaction that can stay open for long, so it now runs in the commit, for both.

The guard cannot see a transaction that is still open at another node. Its rows become `dropped_table` conflicts.

Duplicates are found by a `GROUP BY` at the same cut. The insert alone would keep one row of each key, and list the others as conflicts.

## Not done

- The copy is one transaction, so it has that size limit. For a large table, `--schema-only` creates the keys first.
- `TIMESTAMP(3)` stays refused. Storing microseconds under that name would break clients that compare a value with its millisecond form, and the column types have no precision.
- A foreign key with `NOT ENFORCED` is checked and not stored, so tools cannot discover it.
