# The incremental semi-join

## Problem

On 300 machines the main query took 1.08 s and shipped 3.6 GB, although its 73 CPU seconds fill the cores for only 0.12 s. Each node
sent about 2.3 million item keys to 100 owners and got their prices back. Between two queries about 100 of the 40 million prices
change in each second, so nearly all of those bytes, and 30,000 calls, repeated the previous query's.

## Roofline

Computed for one node of the fleet: 1e7 sales, 2 cores, 100 price updates a second in the cluster.

| part | ordinary lookup | lower bound | this design |
| --- | --- | --- | --- |
| bytes of items | 12 MB | the changed prices: about 1 kB for each second | 3 s of changes and two vectors, about 15 kB |
| calls | 100 out and 100 in, 20 to 50 ms of CPU | 0, if the changes travel with the plan | 1 out, 1 in, and one for each owner of a key that is newer than the last refresh |
| work per dictionary entry | encode, probe, gather, decode | none | one copy of 2 bytes, 6 MB in all |
| scan | 7 to 9 ns a row, 40 ms on 2 cores | the same | the same |

## The designs

**A. The requester keeps the columns** (commit 40f8208, chosen). [The architecture](../../docs/internals/fused-scans.md#cached-dimension-columns)
describes it. Three decisions shaped it:

- *The label is a range of cuts, and the difference is defined by a floor.* An owner lists every key with an operation outside the
  floor, and reports the vector that it holds. One reply then serves every node whose label lies between the two, at any cut. A
  difference between two exact cuts would need one gather for each distinct label. Void commits need no case: either the owner holds
  them and lists their keys, or its vector does not cover the label and the blocks are discarded.
- *A query patches a copy, and only the background moves the label.* So old and concurrent cuts need no versions of a block.
- *Blocks hold stored columns.* Filters moved from the owner to the requester, where a filter on a text is evaluated once for each
  distinct value.

**B. Owners remember each requester's keys** (commit 90555a4, removed in 39499da). A request names a list of keys by its digest. The
owner keeps the list and its positions in the key index, and answers with the columns. It needs no reasoning about cuts.

Two more were rejected by computation. A whole column on every node would make new keys free, but needs 400 MB on each node and 45 GB
for the first query. Fetching new keys directly in the background needs about 100 calls a second from each node, against 3 through a relay.

## Comparison

Measured with `rumordb-bench drive` at 2,000 rows/s and 100 price updates a second, and then six queries with `system.last_query`:
scale 0.01, 21 nodes on one machine whose load average was 80 to 280, so wall times are omitted. The three designs alternated three times.
Of the driver's 180 answers 176 were exact. Four queries of the ordinary lookup failed, from a fault that e9c1d1e fixed.

| design | CPU s, median of each round | MB shipped |
| --- | --- | --: |
| ordinary lookup | 0.59, 0.58, 0.57 | 17.6 to 18.1 |
| B, remembered keys | 0.50, 0.55, 0.55 | 9.3 to 9.5 |
| A, cached columns | 0.30, 0.32, 0.32 | 0.1 |

| cost on the fleet, computed | A | B |
| --- | --- | --- |
| memory of a node | 9 million entries of three replicas: 72 MB of keys, and 18 to 36 MB for each column | 2.3 million keys: 28 MB, for any number of columns |
| calls of a warm query | 2 for each node | 100 for each node, and every task waits for the scan of every owner |
| background traffic | 3 calls a second from each node; twice the bytes of one query for each new column | none |
| first query | as the ordinary lookup | a further round trip, and whole keys instead of prefixes |
| first use of a column, or 10% new prices | as the ordinary lookup | as a warm query |
| a task that moves to another replica | warm | cold |

B halves the bytes but keeps every message and the barrier, which are what grows with the cluster.

## On separate machines

Measured once, with psql: 45 machines of 2 cores without added delay, 1e7 narrow sales each, all 4e7 items, 9,000 rows/s and 100 price
updates a second. The answers of this run were not checked. The new build is the first version of A, with an unoptimized planner.

| case | fdb6bb5: s, CPU s, MB | A: s, CPU s, MB |
| --- | --- | --- |
| warm, median | 0.47, 9.8, 482 | 0.18, 3.9, 0.6 |
| without `items` | 0.11, 2.4, 1.4 | 0.13, 2.4, 0.3 |
| first query (after the load; after a restart) | 1.64, 40, 482 | 2.23, 58, 471 |
| first use of `unit_cost` | | 2.73, 33, 471 |
| first use of the 8-byte `item_id` as an output | | 4.76, 57, 960 |
| first query after 4 million new prices | | 1.88, 23, 471 |
| the next 11 queries | | 0.47 to 1.79 |
| a node paused for 8 s, slowest query | | 0.48 |

The background added 14 kB/s and 8 messages a second to an ordinary node, and 196 kB/s and 56 messages to the relay of its region.

## What failed, and wrong guesses

- I expected the cold case to cost what the ordinary lookup does. It cost three times the CPU. In a profile, a third of the busy time
  was the kernel clearing fresh pages: sorting all 3 million keys at once needed about 55 bytes for each. Keys are now sorted in ranges
  of 24,000, with a bitmap for each segment. **The gain of that was not measured by itself.**
- The background built all blocks of the other two replicas at once, on the query threads, which caused the slow queries after each cold
  one. It now builds about one block every 2 s, beside the refreshes, first those that a query has lacked, and only their missing columns.
  So those replicas are warm only after about half a minute. This change was not measured by itself either.
- An owner kept the scan of each background fetch for the 12 s of a query's lease. With 4 million items on a node, that would have
  exceeded its memory (computed). It now keeps the scan for 0.4 s.
- The relay timed a batch from the start of the previous one, while nodes time their next call from its end, so most could miss it.

## Checks

Random histories compare the cached join with the ordinary lookup at new, old and concurrent cuts, on 6 and on 39 nodes. The simulator
applies the owners' rule to cached rows under all its faults, and a scenario plants a label that advances without its rows. The
simulator does not run the blocks or the relays. With a bug planted in the task, which skipped the changes and so served stale prices,
both random histories failed.

## Not done

- Text, UUID and composite keys, and the second level of a snowflake, use the ordinary lookup.
- The gather waits for every owner of the region, for at most 80 ms before it asks another replica. Changes that were pushed ahead of the
  query would remove that wait.
- A dimension that changes faster than about 30,000 rows between two queries pays the cold case each time.
