# Indexes and partial aggregates on disk

## Problem

At 1.7e8 sales a machine, [the dashboard mix collapsed at 3 queries a second](where-the-time-goes.md), because an index took 3 bytes of memory a row and most segments had none.
After 30 machines were killed, the main query took 33 to 42 s for two minutes on 465115b8, since every node built its partial aggregates again. On f2d3f30a no query succeeded within 90 s.

Both are derived state, so one directory, `derived`, holds both. [One module](../../crates/storage/src/derived_files.rs) creates, opens, evicts and removes its files.
A file's name says what it is derived from: a segment file, or a partition and its number of erasures. So storage can remove it without reading it, also after a crash.

## Indexes

| option | outcome |
| --- | --- |
| Posting lists in the segment file | Not built. Each load and merge would pay for them, and a later `CREATE INDEX` would rewrite the table. |
| The earlier arrays in a file: a start for each list, and 3 bytes a row | Not built. A search would need two dependent reads, and the starts take 4 bytes for each distinct value. |
| **Sorted pairs of list and row, in the pages of the existing hash lists** (chosen) | One read of about 3 KiB for each value and segment. The customers' index took 2.9 bytes a row that is not NULL, and the items' 2.8. It replaced the type `PostingLists`. |

A column without a dictionary had four rows for each hash prefix. On a disk each false candidate is a read of the column, so there are now 32 prefixes for each row, which costs up to a byte a row.

The rule of 16 searches before a build assumed rows in memory. A search of a table on disk costs about half of a build, so two searches of a table now start the builds of all its segments, in the background.
A build is claimed by its temporary file, so none runs twice. Corrections used to build indexes inside a query, and now only request them.

My first version counted only the rows that a search had examined. An index examines almost none, so after a restart a column with indexes would not have qualified for its new segments.

## Partial aggregates

| question | choice, and the alternative |
| --- | --- |
| When is a view written? | A second after a build, and every 10 s. Writing only at a stop, as for the dimension blocks, does not survive a crash. Writing only after the build leaves a label that is useless after 32,768 changed rows, or 5.5 minutes of the target's prices. |
| Where do the slopes go? | To a file of their own, once, which then takes over the pages of the temporary file. Building straight into it would save one write of them, but would put an `fsync` into the query that builds. |
| When is a view read? | By the first task that needs it, while the others wait. That also serves a view that a shortage of memory has evicted, which reading all at the start would not. |
| Who corrects it first? | That task, by a call of its own. One label with too many changes fails its relay's whole batch, so a node that had been down for minutes would make its region build again. |
| What invalidates a file? | Only an erasure. The segments are named by digest, the view has the columns that it reads, and a label with a lost commit fails its correction. |

The covered keys of slopes come from a segment's dictionary, which still has the keys of deleted rows until an erasure has rewritten it. So nothing is written while an erasure is unfinished.

Dimension blocks still outlast only an orderly stop. With partial aggregates, the first query needs only those of the newest segments.

## Measurements

`benchmarks/measure_crash_restart.py`: one node of 2 threads and 768 MiB with 6e7 sales, and 50 price changes a second. The builds alternated three times on a saturated 32-core virtual machine, with the files in a tmpfs,
so these figures have no disk reads. In the new build the crates above the query engine were not optimized, which overstates its load and its short queries.

| | 465115b8 | with both |
| --- | --: | --: |
| CPU s of the load and the 20 s after it, with one declared index | 22.1, 19.5, 21.8 | 25.6, 23.0, 24.7 |
| 20 customers: scanned rows | 4.6e8, 4.9e8, 5.0e8 | 2.7e3, 2.7e3, 2.7e3 |
| the same: CPU s | 0.71, 0.73, 0.75 | 0.79, 0.77, 0.68 |
| CPU s of the 20 s after three main queries | 6.36, 5.04, 5.9 | 7.02, 7.34, 6.77 |
| resident MiB then | 560, 413, 527 | 496, 445, 486 |
| derived files then, MiB | 0, 0, 0 | 289, 296, 262 |
| three main queries after the crash: scanned rows | 1.2e8, 1.2e8, 1.2e8 | 0, 0, 0 |
| the same: CPU s | 3.21, 2.48, 3.06 | 0.11, 0.17, 0.15 |
| the slowest of them, ms | 1982, 1970, 1888 | 70, 100, 137 |

The index of the customers had 100 MiB. The rest is the index of the items, which the corrections had requested, and the slopes. At this size a search of the unindexed segments
is cheap in memory, so the index saves no CPU time. It saves the reads of a column that does not fit in memory.

The indexes alone (ef72b6a5, fully optimized, on a disk, three runs) gave the same scanned rows for the customers, and left the main query after the crash at 1.2e8 scanned rows. Their load took 14.1 to 16.3 s of CPU,
and the 20 s after it 5.4 to 7.1 s. With an empty page cache, the 20 customers read 34 to 134 MiB, at a median of 23 to 36 ms.

Six nodes of one thread with 4.5e7 sales took 1,000 rows, 100 price changes and 3 main queries a second. After each of two kills of all nodes, the slowest of the next 36 queries took 229 and 169 ms, against 2,263 ms
at the cold start. No partial aggregate was discarded, and all 192 answers were exact.

## What stands in the way of 1,000 dashboard queries a second

One node of 2 threads and 1 GiB with 1.05e8 sales in a tmpfs indexed two columns by itself within the first 120 queries of the mix, in 456 MiB beside 1.5 GiB of rows. A query then took 28 ms of CPU on average, with the
writes of 200 rows a second. The index is no longer the cost: its decoding was at most 1.4% of the samples of `item_history`, which took 50 ms. Half of those samples were in the kernel's reads and the checksums of column pages.
The sales of one item are scattered, so each costs a page of 4,096 values in each column, and a popular item reads the columns whole. On a machine whose rows exceed its memory those are disk reads, and a search
also reads the indexes of its 200 segments one after another. An index that holds the other columns' values, or rows clustered by item, would remove the former. I built neither, and measured neither case on such a disk.
