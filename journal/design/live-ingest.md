# Commit latency beside queries

A query saturates all cores, and a commit needs several threads on two nodes to wake in turn. These are single runs of 60,000
wide rows/s on 12 local nodes at scale 0.1, confined to 20 cores of a virtual machine whose other 12 ran compilers.

| query threads | commit p99, ms | note |
| --- | --: | --- |
| no queries | 11 | |
| nice 10 (chosen) | 59 to 64 | main query 0.59 s |
| nice 19 | 65 | |
| a time slice of 20 ms | 66 | |
| `SCHED_BATCH` | 63 | |
| `SCHED_IDLE` | 21 to 28 | main query 0.73 s, and 3.6 s at one query a second |

`SCHED_IDLE` alone helps commits, but it costs the query's wait, which matters more. On all 32 cores of a quiet machine the
chosen setting had a p99 of 34 ms.

Waiting 5 ms before each group commit changed nothing (77 against 79 ms), and was dropped. Together with extending log files
by small writes of zeros, which stayed, it cut the CPU of the log threads from 1.57 to 0.96 cores.

## What a commit waits for

One run of 15 s each on an idle 32-core machine, with the same writes, ten price updates and two main queries a second. The
query took 220 ms without writes. All rows include the removal of log files by a maintenance thread: the thread that writes commits
used to unlink them, on a file system that discards synchronously. That change was found by reading, and has no figure of its own.

| variant | commit median / p99 / maximum, ms | query median, ms |
| --- | --- | --: |
| all connections on the network threads | 3.2 / 20.2 / 37 | 298 |
| query and bulk connections on their own threads; so do the rows below | 3.5 / 21.0 / 50 | 295 |
| query threads call `sched_yield` after each poll | 3.3 / 21.3 / 58 | 301 |
| query threads have a time slice of 0.1 ms | 3.2 / 18.6 / 50 | 294 |
| **network and log threads have a time slice of 0.1 ms** (chosen) | 3.0 / 15.8 / 52 | 296 |
| `SCHED_IDLE` for queries and merges | 2.9 / 11.2 / 24 | 330 |

So half of the p99 is the wait for a core, and the short slice, which needs Linux 6.12, removes half of that at no cost.

The separate threads gain nothing with 11 peers. They stay for large clusters, by reasoning: there a query makes 100 to 300
connections ready at once, each with 100 KB to decrypt, and a runtime polls its tasks in order. A commit passes six such queues.

## Memory

The nodes' memory first grew from 3.5 to 8.6 GB, because the page cache kept the entries of segments that compaction had
replaced. With that fixed it still grew from 9.5 to 11.25 GB in 10 minutes. I guessed that live dictionaries were filling
their cache. It was the same defect in a second cache, that of the commit indexes.

After both fixes it grew by 6% in 10 minutes, while the table grew by 11%. To tell a leak from caches that are still filling, a
run of d13835d limited each of the 12 nodes to 512 MiB (data in tmpfs, a test suite running beside it for the first two minutes).
Resident MiB of all nodes, by minute: 3,290, 3,906, 4,043, 4,319, 4,214, 4,003, 4,075, 4,246, 4,283, 4,479, 4,094. The stored
bytes grew by 44%, and all 108 answers were exact.
