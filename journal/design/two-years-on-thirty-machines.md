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
network runs in tunnels on their own cores. The data is scale 1.667 with narrow rows: 5.0e9 sales and 6.7e7 items. The generator ties the items to the sales, so there are more than the brief's 4e7,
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
