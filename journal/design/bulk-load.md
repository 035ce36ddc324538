# The loader

## Problem

A load of billions of rows cannot be one transaction, yet a bad line must leave nothing stored. It
should be about as fast as a single-process engine loading one copy, keep rows in file order so that
segments have narrow time ranges, and survive the failure of a node.

## Two passes

| option | why not |
| --- | --- |
| one open transaction per connection, committed at the end | the nodes would hold the whole load in memory, and the commits are still not atomic together |
| convert once into a temporary file, then send it | needs temporary space of the size of the input |
| **check everything, then read again and send** | chosen; it cannot read a pipe |

The first pass skips a Parquet column where its type and null count prove it valid, which covers all
of the narrow sales. Text is always read, since it can hold a zero byte. CSV is parsed twice.
Only the server evaluates `CHECK` constraints, so a violation can stop a load midway.

Arrow's casts round decimals and truncate timestamps and floats. Instead of a rule for each pair of
types, a cast counts as exact if casting back restores the input. Any other array goes through the
text of each value and the parser of `COPY`, which also yields the row and the SQLSTATE.

The `csv` crate hides whether a field was quoted, which separates NULL from an empty text, and it
accepts an unclosed quote by reading the rest of the file as one value. So the loader calls
`csv-core`, the parser beneath it, field by field.

Of 74 generated variants of a sample file, 43 load to the same rows and 5 to the rows of a
deliberately changed file; the other 26 are rejected with the line, the column or the deciding
option. None is misread. Dates with month names, which PostgreSQL accepts, are among the rejected.

## Chunks

Measured with `rumordb load` of 30 million narrow sales from Parquet into 12 local nodes with three
replicas, on 32 virtual AMD EPYC cores. Other work kept the load average between 90 and 600, so only
the CPU times mean much. Two runs each; server times end when the command returns.

| batch, chunk, connections | wall, s | loader user, s | servers user, s | servers system, s |
| --- | --- | --- | --- | --- |
| 4 MiB, 57 MiB, 32 | 4.1, 2.6 | 1.9, 2.0 | 15.1, 11.4 | 42.0, 19.9 |
| 1 MiB, 57 MiB, 32 | 2.4, 1.8 | 2.6, 2.6 | 15.9, 14.6 | 17.3, 15.4 |
| 1 MiB, 32 MiB, 32 | 2.6, 2.8 | 2.2, 2.3 | 14.2, 16.2 | 13.0, 15.7 |
| 1 MiB, 128 MiB, 12 | 4.1, 2.1 | 2.2, 2.2 | 12.0, 12.2 | 16.8, 8.1 |
| 1 MiB, 32 MiB, 12 | 2.1, 3.2 | 2.0, 1.9 | 13.5, 13.3 | 6.2, 5.7 |
| chosen: 4 MiB, 48 MiB, 32 | 3.5, 2.8 | 1.7, 2.5 | 12.1, 16.1 | 34.5, 6.6 |

The system time is mostly the kernel clearing pages that the virtual machine touches for the first
time, and it varies fivefold between equal runs. It tends to follow the bytes in flight, because a node holds
a chunk twice while it divides it among the partitions. So a chunk is now 4 MiB per node, from 16 to
128 MiB. Smaller batches, my first guess at the cause, only cost the loader time.

With compaction, the servers use 26 to 30 s of user time, or about 300 ns per row and replica, and
store 18.7 bytes per row and replica. DuckDB loaded one copy without a primary key in 2.5 and 1.3 s
and 15.6 s of CPU time in the same minutes. The loader has not been compared on an idle machine.

Three million wide rows took 1.8 s. Ten million narrow rows from CSV took 3.0 s and 20 s of loader
time: 1 µs per row and pass, a sixth of it in `csv-core` and most of the rest in parsing values.

## Less work for each block

User CPU seconds for the same 30 million rows, one run each at a load average of 70 to 100.

| change | effect |
| --- | --- |
| Blocks travel beside the zstd frame of a push, not inside it | building and applying deltas: 3.05 to 0.33 s |
| Each partition's columns are packed as batches arrive, instead of after the chunk | largest node: 654 to 420 MiB, together with the first change. Encoding stayed at 5.2 s: I had expected a gain from the cache |
| A block with ascending integer keys stores no key index, and builds one if a probe falls in its range | 2,937 to 2,359 MB written before the command returns |

Three further changes are for 300 partitions, and are computed, not measured. A chunk of wide rows gave each partition 660
rows, which counted as a small segment and was rewritten in four tiers. Chunks may now have 384 MiB, and blocks from 8 KiB on
wait in the log for one merge. That merge sorts blocks with disjoint key ranges, so that a vector of 4,096 rows does not
mix the times of several connections.

## Key probes at 300 partitions

On 300 machines, applying blocks took 83 s of CPU for each node. I had blamed their fixed costs, but the cause was quadratic.
A chunk held row groups that lie 300 groups apart, so the key range of each block overlapped those of hundreds of unmerged
ones. Each of those built a hash index, and was probed with every key. To reproduce it, 2,400 `COPY`s each sent two ranges of
6,000 narrow rows, 300 ranges apart, to 6 nodes.

A segment with ascending integer keys now stores no index at all. It is searched by value, and remembers the dense intervals of
each vector, so a probe that falls into a gap reads nothing.

| busy machine | before | after, two runs |
| --- | --: | --: |
| user CPU of applying, s | 165 | 25, 27 |
| all CPU of the nodes, s | 206 | 84, 91 |

Two thirds of what remains are cache misses while comparing the bounds of up to 1,250 blocks. Keys that do not ascend, such as
UUIDs, still cost one filter probe for each key and unmerged block. One filter over all blocks would remove that; it was not built.

## Smaller blocks, fewer copies

Merged segments also omit the index if their keys ascend. Blocks have no integer dictionaries, whose hashes outweigh the values
in so few rows. [flow-control.md](flow-control.md) removed copies. These were measured together, on idle 32-core machines at scale 0.1.

| one run each | load, s | compacted after, s | nodes' CPU until the return, s |
| --- | --: | --: | --: |
| before | 20.6 | 44 | |
| after | 14.0 | 37 | 241 |
| also no merge while blocks arrive (not chosen; it was the first load on fresh memory) | 15.4 | 38 | 308 |

Of the 241 s, dividing and encoding rows took 83, peer connections 58, client connections 32, merges 26, the replicas' logs 25 and
the commit logs 17. Merges and digests took another 140 s after the return, so deferring them gains nothing.

## Roofline

On the benchmark machine, `dd` with direct I/O writes 1.7 GB/s. The three replicas are 17.6 GB, or 10 s. Before the load returns, five
copies of 16 bytes a row reach the disk, which takes the measured 14 s. Without the origin's and the mirror's copies 8.5 s would remain,
so no design with three durable replicas on one disk reaches DuckDB's 6 to 7 s.

The first touch of a page also costs about 4 s per GB in these virtual machines, which was up to 58% of the
nodes' CPU time and is why equal runs differ severalfold, DuckDB's too.

## The memory limit

Peak resident MiB of the largest of 12 nodes with `--memory-mib 256` while loading 30 million rows, one run each. About
90 MiB of each figure is the program, which the nodes share.

| | peak |
| --- | --: |
| before | 409 |
| the allocator returns memory at once (`MIMALLOC_PURGE_DELAY=0`); not chosen, the load took 9.8 instead of 5.7 s | 247 |
| a thread makes it return memory above 5/8 of the limit, and a merge may use a quarter of the limit | 288 |
| also, a chunk is at most a sixteenth of the limit | 260 |

Under a limit of 763 MiB segments therefore have fewer than 2.5 million rows. With 128 MiB, transparent huge pages kept the
node so close to its limit that 12 of 15 queries failed; without them none did, and the peak without the program was
127.9 MiB. They also made up 24 of the 35 MiB of an idle node. So they are on only from 32 MiB of heap and a limit of
256 MiB. [flow-control.md](flow-control.md) has the bounds on the buffers in transit.
