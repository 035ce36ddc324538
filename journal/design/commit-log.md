# The commit log: group commit, files and backpressure

## Problem

60,000 rows a second in 10-row commits, each written on three nodes, are 18,000 writes a second. The test machine does
about 10,000 fsyncs a second for all its nodes. Commit p99 must stay under 50 ms.

## Design

Own batches, mirrored batches and checkpoints share one log, so one fsync serves them all. A batch is whatever queued
during the previous write. Deltas are always built from the log, never from a cache: a backlog of 30 minutes takes the
same path as a live push, and stays on disk. The writer waits while reachable replicas are 12 MiB behind, counting 200
bytes extra for each row, and never waits for a push that has timed out.

## Measurements

All are measured with 12 nodes in one process and 1,400 connections, on a 32-core VM with ext4. Builds were using it too,
at a load average of about 20, so p99 is noisy. Variants ran alternately.

    cargo run --release -p rumordb-replication --example commit_load -- --data-directory DIR --seconds 8

| 60,000 wide rows/s, three runs | median, ms | p99, ms | system time, s |
| --- | --- | --- | --- |
| files reused, no pacing (chosen) | 1.9, 1.8, 3.2 | 8.8, 18, 37 | 18, 18, 16 |
| files never reused | 3.8, 4.4, 4.8 | 23, 22, 37 | 19, 20, 19 |
| at most one fsync every 3 ms (commit 4b3edb7) | 5.6, 5.7, 6.6 | 11, 8.9, 42 | 10, 9.9, 10 |

We expected pacing to lower p99 by relieving the disk. It saves one core of 32, triples the median, and leaves p99 within
the noise. On separate machines there is no shared disk to relieve, so we removed it.

Staleness was 0.21 s at the median and 0.35 s at p99. One connection alone committed in 0.7 ms. With
`--narrow --rows-per-second 0` the cluster took 781,000 rows/s with staleness p99 of 0.96 s, in one run of 10 s.

At a load average above 100, on the same cores and at the same priority, the same commands gave a commit p99 of 230 to
270 ms and 335,000 to 364,000 narrow rows/s. The targets assume that other work runs at a lower priority.

## A load beside sales

With `--narrow --seconds 6 --bulk-row-count 24000000`, a load writes about 1 GB a second to the one shared disk.

| three runs | load, s | p99 of the sales, ms | bulk traffic per node, MB/s |
| --- | --- | --- | --- |
| files grow with each write; two mirrors for a load | 2.5, 2.3, 2.3 | 118, 123, 124 | 31 |
| files grow in steps of zeros; one mirror for a load (chosen) | 2.1, 2.0, 2.3 | 102, 63, 81 | 24 |

The narrow logs had not yet reached reuse, so each fsync extended a file. Our explanation is that it then waits for a
journal commit, and so for the load's data. The traffic gain is the mirror's alone. An attempt to separate the two gains
in latency failed, because the load average rose to 100 during it. Sales no longer queue behind a load in any thread
or connection, but they still share the device and the cores: p99 exceeds 50 ms while a load saturates them.

## A failed write

Opening a new origin after each failure would add a vector entry for every commit that a full disk refuses, because the
mirrors publish their copies. So the batch is written again, to a new file, until that succeeds. Its clients get an error
that says that the transaction may still take effect, and new commits are refused meanwhile.
