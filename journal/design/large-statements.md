# One statement that updates millions of rows

## Problem

An update of 4e6 prices was visible after 11.5 s on a machine that also ran tests, against a target of 10 s. A profile by thread, on three nodes
of a busy machine, showed four phases in sequence. The first three used about one core, of the statement's node.

| phase | share of the CPU time | change |
| --- | --: | --- |
| The query's batches become row operations | 10% | They are converted on up to four threads. Only the removal of a join's repeated keys stays serial |
| The operations are encoded and freed, on a network thread | 5% | Parts of 65,536 are encoded and freed in parallel, off that thread. Each is a mutation of its own, so the log format is unchanged |
| The log record is decoded, split by partition and encoded as segments | 8% | The parts are decoded in parallel, and then the partitions are encoded in parallel. Types are checked for each column and not each value, and a key is no longer expanded to a row of NULLs |
| Three replicas resolve each key, and merge | 72% | None but a faster construction of bitmaps: it already runs on all nodes |

## Result

Measured on an idle machine of 32 cores with 12 default nodes, three alternating runs of each commit, three updates in each run. The changes
were not measured apart.

| commit | median of each run, s | slowest update, s | CPU s |
| --- | --- | --: | --- |
| 3d36cce | 7.25, 6.13, 6.71 | 9.34 | 55 to 64 |
| 4b775a1 | 3.96, 3.85, 3.93 | 4.40 | 54 to 56 |

So the old commit already met the target on an idle machine, and the 11.5 s were partly the other load. Updates as column blocks, like a load,
would remove most of the remaining CPU time, which is allocation and copying of rows. That needs a new log format, and was not built.

A mistake that was caught by reading: a partition that was encoded in advance also got an empty row delta for the same range. That would have
advanced the replica's vector first, and the rows would have been ignored.
