# Two years of sales on thirty machines

## Question

The target is 5e10 sales on 300 machines, which is 1.7e8 for each machine and 5e8 on its disk. Every measurement so far had at most 2.5e7 for each node. One machine of 32 cores
cannot answer what happens at the full size: three such nodes need 30 GB of disk, their 8 GiB of page cache cannot be limited separately, and a region of one node has no remote dimension lookups.

Thirty machines with the target's rows each answer these questions, and only the fan-out needs 300:

1. Does the load finish within two hours, and within the memory and the disk?
2. How long does the main query take the first time (target 3 s) and when repeated under writes (target p99 250 ms)?
3. Do the dimension blocks and the partial aggregates of 200 segments fit a node of 4 GiB, also for the standby replicas?

## Setup

Thirty machines of 2 cores and 8 GiB form three regions, with 30 ms and 1 Gbit/s between them, and each region has a client machine. They are virtual, differ in speed by up to a factor of two, and their
network runs in tunnels on their own cores. The data is scale 1.667 with narrow rows: 5.0e9 sales and 6.7e7 items. The generator ties the items to the sales, so there are more than the target's 4e7,
and each owner of items has 17 times its share in the fleet. [The fleet benchmark](../../docs/fleet-benchmark.md) has the commands.

## First run: commit 67d3e447

One run. No answer was checked, because the drivers under writes never finished.

| step | result |
| --- | --- |
| load, without the delay between regions | 255 s at the first node, or 650,000 rows/s for each machine; compacted 130 s later; 12 GB in about 200 files; 1.2 GB resident |
| first main query, without writes | 21.4 s; 486 CPU s, or 97 ns a row; 3.2 GB shipped |
| second | 5.4 s; 14 ns a row |
| third to sixth | 0.07, 0.36, 1.06 and 4.43 s, each with no row scanned and 2.4 ms of CPU for each node |
| with cached blocks and without partial aggregates | 3.6 to 10.7 s; at best 10 ns a row; the median task 0.92 s and the slowest 3.56 s |
| 6,000 rows/s, 100 price changes/s, and 1.5 main queries a second, later five | no phase of the analysts ended within 10 minutes; three queries failed with `53200` in dimension lookups; commit p99 289 ms in the one region that was read |

The guess beforehand was that the load would be the problem. It has a margin of 28 times. The main query was the problem, although the slice on one machine had met its 4 ns a row:

- The repeated queries did no work and still waited, probably behind the background build for the standby replicas.
- Under writes a node used 0.9 of its 2 cores with 17 to 19 running queries, and still had 19 two minutes after the clients had gone. The profile was flat, and consisted of corrections and page reads.
  Each price change affects every segment of three replicas. Labels age while the queue grows, which makes the next correction larger.

## Second run: commit c910135f

This build has [slopes from the build](slopes-in-the-build.md), [spilled blocks](spilled-blocks.md) and shared changed rows. The generator now keeps 4e7 items, and the new machines have AVX-512, so the two runs do not
show the gain of any change. The steps ran once each, in this order.

| step | result |
| --- | --- |
| generation and load | 429 s until the last machine had finished |
| first and second main query, without writes | 8.6 s, 38 ns a row, 2.8 GB shipped; 6.1 s, 27 ns a row |
| third to eighth | 96, 152, 919, 98, 64 and 78 ms |
| 6,000 rows/s, 100 price changes/s, 1.5 queries a second for 140 s and 5 for 30 s, from 40 s later | no phase ended within 220 s; about 140 attempts failed with `53200` in lookups; 518 running queries and 2 GB of query memory at one node; commit p99 100 to 197 ms |
| four queries after the clients were stopped | 10.7, 1.0, 2.7 and 0.4 s |
| no price changes, 1.5 queries a second for 60 s | median 139 to 173 ms, maximum 3.3 to 3.7 s |
| no price changes, 30 queries a second for 40 s | median 131 to 142 ms, p99 445 to 499 ms; 5.7 ms of CPU for each node and query |
| 10 price changes/s, 1.5 queries a second for 50 s | median 159 to 185 ms, maximum 0.5 to 1.3 s |

The overload remained, although a single node with as many rows clears its backlog in 12 s. It began while the standby replicas were still fetching their blocks, and 100 price changes a second were not
tried again afterwards, so the run does not tell whether a fully warm cluster sustains them. Without those changes the same cluster serves 20 times the query rate.

Six stack samples of the query threads of one node showed where the time goes:

- Three were in `RowFinder::find_affected_rows`, reading and decoding dictionary pages. The dictionaries and indexes of 200 segments do not stay in the page cache, so each correction without slopes reads them again.
- One was in `PrimaryKeyIndex::build_index`. An owner of items was building its key index again, presumably because those reads had evicted it.
- One built slopes, and one was in the correction itself.

The next things to try are a correction whose cost does not depend on cached dictionaries, a key index that corrections cannot evict, and tasks that wait for a view instead of each starting a lookup that then runs out of memory.
A slice reproduces the stalls with three nodes, `--scale 0.025` and `--memory-mib 400`.
