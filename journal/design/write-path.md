# The cost of a live write

## Problem

60,000 wide rows/s in baskets of 10 took 8 cores of 12 local nodes, and 0.58 of a core on each of 30 machines with two.
Queries lose those cores. In the profile the apply threads were the largest part, at 10 µs for each row and replica. Each
replica decompressed a delta, built its rows, serialized and compressed them again for its log, encoded them as a segment,
and decompressed and compressed the long text once more in the first merge.

## Changes

Thread CPU seconds for 15 s of that load (`rumordb-bench drive --wide`), one run each. Compilers kept the load average
near 100, which inflates all of them.

| threads | before | with changes 1 to 3 |
| --- | --: | --: |
| apply | 28.0 | 11.5 |
| building deltas | 4.5 | 5.8 |
| commit log | 6.7 | 5.3 |
| network and sessions | 27.5 | 26.4 |
| merges | 1.4 | 1.5 |
| MB written to the disk | 2,877 | 1,299 |

1. **A delta of 48 rows or more is encoded once, by the holder of the log,** as a segment with its commit index. Replicas
   log and keep those bytes. Smaller deltas, as in large clusters, still travel as rows, and a replica encodes those of all
   origins together. The storage log holds segments in both cases. A delta that overlaps what the replica holds is trimmed
   by the code that merges segments. The cost is about 1.5 KB of footer, schema and padding for each delta.
   Logging the received frame instead was rejected on paper: it saves one of the three compressions, and a small push
   cannot be decoded without the previous one.
2. **Merges copy** pages of text from 24 KiB on (was 256 KiB) if values average 256 bytes, and commit index pages from 512
   runs on. The cost: such long values get no dictionary unless they repeat within the first 24 KiB. The gains of 1 and 2
   are the first two rows; they were not measured apart.
3. **LZ4 for commits of 2 KiB to 1 MiB,** before the log and the mirror. It takes 1% of the CPU time, and is the gain in
   the commit log and in bytes written.
4. **One mirror,** and a second only when the first is 8 ms slower than the local disk. An acknowledgement needs two durable
   copies as before; the third copy that usually existed until the next push is gone. A paused mirror now costs a commit
   8 ms instead of nothing, until it is suspected after 0.5 s.
5. **Forwards are batched** for a third of the push interval instead of a tenth. Median staleness rose by 20 ms.

All five together, on an idle 32-core virtual machine, alternating with commit d8ec786. 4 and 5 were not measured alone.

| three runs | before | after |
| --- | --- | --- |
| cores at 60,000 wide rows/s, 15 s | 8.0, 8.3, 8.2 | 6.0, 5.9, 5.9 |
| commit p99, ms | 11.3, 12.6, 11.2 | 11.2, 9.4, 10.6 |
| staleness median, ms | 224, 221, 224 | 243, 242, 243 |
| narrow rows/s from 768 connections, 10 s | 990,000, 701,000, 894,000 | 1,105,000, 978,000, 1,062,000 |

With 192, 1,536 and 3,072 connections the rate was 414,000, 1,203,000 and 1,390,000 rows/s.

## Roofline

A commit needs two messages with its client, two with its mirror and two fsyncs. At an estimated 15 µs for each send or
receive with its wake-up and 40 µs for an fsync, that is 170 µs. Its ten wide rows need one compression and three copies
with their merges, about 40 µs. We spend 980 µs, nearly five times that. What remains is flat: no function has over 3%.
A node handles one commit every 2 ms, so each runs on cold caches and wakes several threads.

At saturation, group commit shares those costs, and a commit takes 150 µs: 55% in sessions and sockets, 12% in building
deltas, 12% in applying them, 11% in merges and 7% in the log. With 768 connections 37% of the machine is idle: they wait
for a disk with a single queue, which all nodes share. Rows are still vectors of values up to the delta builder; building
columns in the session is the next step, and was not tried.

Merges run at the lowest priority, which is about 7% of a saturated core. So a second thread at normal priority takes over
while a tier holds the inputs of two merges. That is reasoned; no run without it was made.

## Growth of resident memory

The total rose by 146 MB per node in a 10-minute run. A key lookup decodes a page of a commit index, about 180 KB, into a
cache. Recent segments are merged within seconds, and their pages stayed until the cache was full. The test of the fix
found a second fault: the weight of a page depended on reference counts, so the total of the cache drifted.

Anonymous resident MiB of three nodes that each store 15,000 wide rows/s. The second build also returns free memory in
units of 64 KiB, which is likely most of the difference in the first column.

| | 80 s | 360 s | 600 s |
| --- | --- | --- | --- |
| before | 214, 229, 240 | 276, 320, 267 | 295, 298, 307 |
| after | 96, 92, 97 | 95, 93, 119 | 116, 97, 113 |
| after, 60,000 narrow rows/s | 179, 180, 206 | 125, 135, 163 | 315, 286, 402 |

The busy machine did not sustain the last run: one connection fell 107 s behind. Its late keys would have made older
segments build key filters in the page cache, but that cause was not confirmed.

Two later runs of commit b1cad18 on an idle machine still grew. Ten minutes at 60,000 wide rows/s with queries added 51 MiB
per node. Five minutes at 1.5 million narrow rows/s added 522 MiB per node after the first minute, or 6 bytes for each
stored row, without levelling off. The page cache may hold 1.1 GiB there; I have not shown that it is all of the growth.

## PostgreSQL

With keys that ascend across all connections it took 124,000 to 164,000 rows/s at 32 to 256 connections, in runs of 5 s.
With a key range for each connection (`--range-length 100`) it took 220,000 at 64 connections and 194,000 at 256, and 284,000 in
15 s at 64. It was not run for five minutes, and rumordb's figure is for the first key pattern.
