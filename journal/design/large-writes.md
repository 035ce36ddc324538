# Large writes, and MERGE

## Problem

A transaction was one commit, which its node held in memory. So a `CREATE TABLE AS` of a few million rows failed with `54000`, and with it
every large dbt model. The rows must be written by many commits, and still appear at once, and once each.

## Staged generations

`TRUNCATE` already gives a table a new *generation* of storage, atomically. A large write fills a generation before the table gets it:

1. A commit declares the generation. No name refers to it.
2. The tasks that compute the rows commit them as *chunks* of blocks, on the bulk lane, exactly as the loader's commits are applied.
3. The statement waits until all chunks are stable, on two replicas in two regions.
4. The transaction's commit adopts the generation, and depends on the chunks.

The first version waited only for their publication. But chunks and the adoption have different origins, and a seal lets the dependents of void commits apply. So a region that was
cut off, healed and then destroyed could have left a table with some of its rows. Sixteen attempts did not hit that window. A region that is cut off now stages nothing.

Replication, anti-entropy and scans are unchanged. The node that has declared a generation sweeps it if nothing adopts it.

| option | why not |
| --- | --- |
| chunks of one commit, published together | anti-entropy and mirrors transfer whole commits, and an unpublished commit delays its node's later ones |
| ordinary commits that each read removes from its cut | a cut is a version vector, and has no gaps |
| a filter on a hidden column | every scan pays, and a row could not replace one with its key |
| all rows through the connection's node | one node's rate. It remains for `COPY`, `ORDER BY`, `CHECK` and computed defaults |
| retry one task, and delete the rows of its failed attempt | a paused writer can commit after the deletion |

So a task that writes runs at most once: it is not hedged, preempted or retried. After a failure the statement starts again with a new generation, and
late rows of the old one are swept again. One failure thus costs the whole work so far.

## Tables with rows

Only a whole generation can be adopted. So a large `INSERT`, `UPDATE`, `DELETE` or `MERGE` of a table with rows stages a copy, under the rule that `ALTER TABLE` already had: it
fails if the table was written meanwhile. That suits a dbt model, and does not suit a large append to a live table. Such an append needs a table of several generations, in scans, merges and conflicts.

## Hidden keys

The first version gave each batch a random prefix and a counter, which compresses. But `CREATE TABLE AS` of 12 million rows then took 37 CPU seconds, against 7 with a primary
key: every block's range of keys covered all others, so each replica probed every earlier segment for duplicates, in 80% of the time. Now a chunk has one prefix, which starts with the time.
[Performance](../../docs/performance.md#large-writes) has the result.

## MERGE

Each `WHEN` clause becomes an `UPDATE`, `DELETE` or `INSERT` whose condition excludes the earlier clauses. All read one cut before any writes. One outer join with
a `CASE` would read the source once, but would need its own analysis of increments, checks, defaults and observed rows. A nondeterministic source is evaluated first, so that the clauses agree.

## Reading writes that are too few to be staged

A dbt increment of 300,000 rows failed with `53200` on nodes of 512 MiB. dbt fills a temporary table and reads it in the same transaction. For that read, the session decoded its compressed
blocks into a hash table of `Value`s, copied the rows into the plan, and each task decoded them again. That is several hundred bytes for each row, which the commit itself never needs.

| option | why not |
| --- | --- |
| stage from a lower size | More `UPDATE`s would copy their table, and fail with `55006` beside writers. |
| send the blocks as they are | It serves only inserts with distinct keys, and not an `UPDATE` that the transaction reads. |
| **index one hash slice of the keys at a time, and send segments** | chosen. A slice takes a sixteenth of the pool, and costs one pass over the keys of all writes. |

A lookup by key indexes only its own keys once a whole index would take a third of the pool, so each such lookup costs one pass. The slices are not kept for the transaction's next query.
