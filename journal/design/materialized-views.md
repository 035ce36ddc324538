# Materialized views

dbt's `materialized_view` models and one of the 65 analyst statements failed with `0A000`.

| option | why not |
| --- | --- |
| a table that `REFRESH` fills, as in PostgreSQL | It is stale between refreshes, each refresh scans everything, and `CREATE TABLE AS` already offers it. |
| shards of signed sums with cuts of their own | It needs a new kind of cut, and a change of a price rewrites every group with that item. Not built. |
| partial aggregates that are pinned on disk | It needs a file format with labels, erasure and a share of the disk, while their representation was still changing. Not built, so a restart or an idle hour costs two scans. |
| **a view, whose statements build the [partial aggregates](partial-aggregates.md) in memory** | chosen. Every answer is that of the ordinary query path, so there is no new way to be wrong. |

The catalog stores it as a view whose text starts with `MATERIALIZED` and a time zone. A new kind of entry would have needed its own rules for concurrent DDL.

The time zone is stored because `sold_at::date` would otherwise give each reader other days, and other aggregates. The binder switches its zone for that subquery.

The plan tells whether a scan can have partial aggregates, but only the build tells whether a segment has few enough groups. So `CREATE` runs a qualifying query a third time, and its notice
has the number of rows that this run has scanned. A query that does not qualify is planned and never run, so its errors, such as a division by zero, appear at the first read.

With it, 60 of the 65 analyst statements gave PostgreSQL 15's rows, and with array columns 61. On a new table of 3e8 rows, a read of a view of 50 groups scanned no row and took 22 ms after one dbt build. After the next it scanned 7e6 rows
and took 59 ms, probably because merges had just replaced segments. Both are single runs on a busy machine.
