# Admission control and the memory limit

## Problem

All queries reserved from one pool in the order of their requests, so a burst could fail queries that succeed alone.
Nothing bounded the memory that operators do not reserve, and the hash join could not spill. All figures are measured on a
32-core x86-64 virtual machine, at a load average of 40 to 120 from other work unless they say otherwise.

## Options

Only the last was built; the others were rejected by reasoning.

| option | why not |
| --- | --- |
| A queue at each coordinator, with classes by estimated cost | 300 coordinators admit 300 times the limit, and estimates are off by 5,000 times in TPC-H Q18. |
| Slots at each node, held until the query ends | Two queries that take them in different orders deadlock, and an open cursor holds one for ever. |
| Slots at each node, held by a task | Without preemption, a short query waits for a long task. |
| Least CPU time first, without levels | Equal queries all finish last, and hold their memory together. |
| **Pause between polls, by age, level of CPU time and memory** (chosen) | A paused query keeps its memory. |

The oldest query runs on every node, so waits form no cycle. A query that has needed no thread for a second loses that
rank, which also ends any wait that we have not thought of.

## What the tests on real processes found

- **A nested loop could not be cancelled.** DataFusion's join did not yield, and still ran two minutes after the cancel
  request. Our own join operator (`hash-join.md`) yields every millisecond.
- **`statement_timeout` did not cover a blocked write to the client** (found by reading the code).
- **Reservations do not bound the process.** A window function reserves nothing. The node now reads its resident size.
- **The allocator kept free memory.** With its default of returning only whole huge pages, 2 or 3 of 50 queries failed on
  nodes of 256 MiB, at 170 to 206 MiB resident; with 64 KiB ranges none failed, at 130 to 190 MiB.
- **The younger queries overshoot their half of the pool**, to 134 of 160 MiB, probably because one of them ranks as the oldest
  on a node where the older ones have no task yet. So a task that lacks memory waits for its competitors and starts again.
- **One burst peaked at 258 of 256 MiB.** A chunk of 8,192 rows of 1 KB exists in several unreserved copies. Chunks now hold
  1 MiB of text, and a large reservation measures the process first. Four further runs peaked at 224 to 243 MiB,
  and a later one at 256. With a reserve of 56 MiB instead of 32 on such small nodes, five runs peaked at 211 to 247 MiB. The
  limit is enforced by measuring, not by refusing allocations.

## Batches that are bounded by rows, not bytes

`id || repeat('x', 1000000)` allocated 8 GB for one batch, between two measurements of the process.

| option | result |
| --- | --- |
| Refuse in the global allocator | Not built: Rust aborts on a failed allocation, and unwinding from an allocator is undefined. |
| A check in every function | Not enough: DataFusion folds `repeat` into a constant, and its own `\|\|` copies that into each row. |
| **Slice the input by an estimate, and check in the six functions whose size depends on values** (chosen) | Five queries over 0.75 to 2.25 GB of computed text succeed, and eight fail with 53200. They peak at 45 to 126 MiB. |

The burst test had the same cause: its notes of 1 KB made batches of 8 MiB, in several copies for each thread and paused query.
Its highest peak on three nodes of 256 MiB, with the changes added in turn:

| change | runs | peak, MiB |
| --- | --: | --- |
| before | 5 | 211 to 247 |
| slices of 1 MiB | 1 | 216 |
| no transparent huge pages under a limit of 1 GiB | 3 | 195 to 213 |
| free memory is returned from 88 MiB on, instead of 160 | 5 | 178 to 203 |

The last matters because a join reserves the copy of its build side long before it allocates it, and the allocator then held
up to 160 MiB of freed pages. An aggregation, a sort and a join of 900 MB spill and peak at 171 MiB.

The disk tests inject `ENOSPC` and `EIO` into the C library, which needs no privilege. One run on a real tmpfs of 40 MB
behaved alike: 53100 after 115,000 rows, and all of them present with equal digests after the file system was enlarged.

## Costs and wrong guesses

- A thread that reviewed every 4 ms took 6 to 12% of the CPU samples of short queries. Query threads now review on
  their way, and the thread runs only while a query is paused.
- Short queries took a median of 1.2 to 1.4 s in a burst of 19 s (quiet machine, scale 0.1), although the policy does not
  pause them. Tokio takes a task from outside its workers only once in up to 61 polls, and ours take a millisecond. With an
  interval of 1, the median at scale 0.02 went from 461 to 132 ms beside large joins, and from 1,262 to 468 ms in the whole mix
  (one run each, the later one at a lower load).

## Short queries overtake

The owners' side of a fused lookup was outside admission control, and short queries waited behind it in Tokio's queue, which is
first in, first out. Since commit 839a168 a lookup counts as work of its query. A task of a long query also returns to the end of the
queue, up to 8 times in a row, if a task of a short query has entered it since. The gain of neither change was measured by itself.

## Caches, and the memory of paused queries

The caches may fill 13/32 of the limit, and counted as used. Above 9/16 of the limit every query but the oldest was paused, and a dashboard query of 46 ms took 5.8 s.
The policy now counts what the caches can give up as free, and a governor shrinks them to keep a headroom. Reserving them from the query pool was rejected,
because a full cache would then make operators spill.

A second cause was that paused queries keep their memory. Eight spilling queries held a quarter of it, so a top-10 query of 47 ms waited 19.6 s.

| option | outcome |
| --- | --- |
| A higher threshold for queries with little CPU time | Not enough, by reasoning: every long query starts as a short one, so a few more of them fill any threshold. |
| Make paused queries spill | Not built: only some operators can, and they would write tiny runs. |
| **That threshold, and preemption above it** (chosen) | While a short query is paused, other paused queries drop their tasks. Tasks could already start again after an eviction. |

Beside eight spilling queries on three nodes of 256 MiB with 12 million rows, the median of that top-10 query fell from 7.9 s to 0.23 s, and its maximum from 11.6 s to 1.3 s.
Alone it takes 0.07 s. The last spilling query ended after 14.4 and 14.6 s (one run each, on a saturated machine).
We first exempted the queries that still counted as short. Twelve endless joins that started together were then all paused within their first 256 ms, and blocked every other query.
Choosing the victims by CPU time then starved a short query in about one run of 30, probably because it had used more than those joins. So the newest of them are kept.

Preemption frees neither finished outputs nor a task that reads a stream. The peaks of the burst test are 94 to 119 MiB of 256 (one run).

## A test that failed with 53200

`long_queries_wait_for_each_other` joins four tables right after their insert. Statistics come from the coordinator's own replicas, which on a busy machine did not have
the rows yet. With one estimated row in each table, the plan hashed the cross product of three. An `INSERT` and that query in one `psql` call reproduced it.
Planning now waits up to 1 s for the local replicas if a table of a join seems empty, and the test waits until its rows are visible.

## Open

- The query to fail at the process limit is the running one with the most CPU time, which need not hold the memory.

- A scan sizes its batches by the mean size of a segment's values, so large values that cluster in a few vectors exceed it.
