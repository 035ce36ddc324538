# The first execution over two years of sales

## Problem

[On thirty machines](two-years-on-thirty-machines.md) the first main query took 8.6 s and 38 ns of CPU a row, against a target of 3 s. A scan with cached blocks takes 5 to 6 ns.
A node built its blocks for one segment group of eight segments at a time. So it sorted 7e7 dictionary entries, searched each group's keys in the blocks of the previous ones, and
asked the owners for about 4.5e7 keys, of which 2.1e7 are distinct (computed). It also held the 8-byte hash of each entry until the eviction dropped it.

## Setup

`benchmarks/measure_first_query.py` starts the nodes without their saved blocks. Each partition has three replicas, so several nodes with the full rows did not fit the disk. There are two slices:

- **One node** has 1.7e8 sales and owns 1.15e7 items, which is 3 times an owner's share on thirty machines and 29 times that on three hundred. Its lookups are encoded, but cross no socket.
- **Six nodes** of one region have 2e7 sales and 1,024 MiB each, and 1.6e6 items. A key is in about three segments of a node, as at the full size.

The machine was a virtual Xeon (Emerald Rapids) at a load average of 60 to 125, so only CPU times count. The old build, a61d15bc, was fully optimized. The new one had the scan path at `opt-level = 3` and the rest at 0 or 1.

| CPU ns a row, alternating | a61d15bc | new |
| --- | --- | --- |
| one node, first execution | 45.3, 36.8, 34.4 | 18.1, 18.8, 18.5 |
| one node, with cached blocks | 5.9, 5.6, 5.6 | 5.9, 5.7, 6.2 |
| six nodes, first execution | 19.1, 19.2, 20.8; 17 MB shipped | 15.1, 15.1, 14.8; 15 MB |
| six nodes, with cached blocks | 5.3, 5.3, 5.8 | 5.7, 5.7, 5.5 |

## Where the time goes

The parts are from the timeline of one profile of the single node, which took 20.8 ns a row. The limits are computed from 0.16 ns for each byte of fresh memory, which was measured, and from the other measurements named.

| part | CPU s | for each unit | limit | how the limit was counted |
| --- | --: | --- | --: | --- |
| the owner's key index and its column of prices | 0.85 | 74 ns an item | 0.1 s | 25 bytes of fresh memory and one cache miss for each item |
| decoding, fingerprints, union, lookups and blocks | 1.35 | 22 ns for each of about 6e7 entries | 0.27 s | 7 bytes read or written, and the 3 ns of the ranking kernel alone |
| scan, which also fills the page cache | 1.3 | 7.6 ns a row | 0.54 s | the C kernel's 3.2 ns |

The owner's part runs on one thread for each partition, and the lookups wait for it. On three hundred machines it shrinks to 0.03 s. A node there would need about 3 CPU s, or 1.5 s on two such cores,
plus the transfer of about 65 MB in each direction (extrapolated). A machine of half the speed then just misses 3 s.

## Changes

| change | gain |
| --- | --- |
| One assembly for all segments of a task, in waves of hashes. The hashes of large dictionaries are never in memory together. | With the next row, the second part above. In the old profile the searches of earlier blocks alone took 1.3 s. Not measured by itself. |
| Deduplication by the rank in a bitmap, instead of a radix sort | 4.2 ns a hash in a microbenchmark with 8,000 hashes, and 5.7 with 16,000. The sort was not timed there. |
| The owner's index from that deduplication, without probing each key again | 2.8 s to 0.85 s, in single profiles. The first of them had 1 s of page clearing. |
| No flags for slots that all have a row, and slots in one pass | `scatter_values` fell from 383 to 307 of about 3,700 samples. The total did not change measurably. |
| Reading three segments ahead on another thread | From disk, the medians of six scans were 1.57, 0.96 and 1.07 s, against 1.88, 1.36 and 1.07 s. That is within the noise. |

A wave is one contiguous range of hashes, so it calls few owners, and each node starts at a random wave. Waves that each span all partitions would send 27 times the messages, and each would wait for the slowest of all owners.

## What failed, and wrong guesses

- **I expected the lookups to dominate. The largest symbol of the old profile was the kernel's clearing of pages,** with a third of the query's samples. This virtual machine returns free pages to its host.
  In one run, the compaction for huge pages took another 30%. A node whose memory is full of cached files may see the same. Without huge pages (`MIMALLOC_ALLOW_THP=0`) the six nodes
  took 16.8 to 17.4 ns against 14.6 to 15.2, so they stay.
- The first form of the owner's deduplication ranked all 1.15e7 hashes in one bitmap, and missed the cache four times for each. It now divides them into buckets first.
- Composing the ranking from the existing vector kernels took 3.4 to 3.5 ns, against 3.1 for one scalar function.
- A build first included only the later segment groups. Two groups are prepared at once, and if the second took the lock, the first was built separately.
- My first six nodes had 7e6 items and 512 MiB. The index of a partition then did not stay cached, each step of the backfill built it again, and both builds took about 40 ns a row.
- Requests of 640 KiB or 4 MiB to the kernel read no faster than those of 128 KiB: 1,210 to 1,400 MiB/s for all three.

## Parallel loads

In a load by 300 machines, the key filters took 24% of a node. The loaders drift apart, so the bounds of each merged segment overlap those of most others, and each key was tested against each filter.
A segment now derives the intervals of its runs of ascending keys, and a large probe is first intersected with those. One node loaded 8.7e7 keys in the order of 300 loaders whose speeds differ by up to a factor of two:

| | a61d15bc | with intervals |
| --- | --- | --- |
| CPU s of the node | 105, 112, 107 | 35, 32, 32 |
| resident MiB | 893 to 1,065 | 391 to 452 |

The keys were `group * 262144 + index * 300` for 100,000 groups of 873, ordered by `(group // 4500 + 1) * (1 + hash(group % 300) % 1000 / 1000)`. Only the row count was checked.

## What stands in the way

- **The build is flat.** The ranking is 14% of it, and no other function has over 9%. It makes about twenty passes of 0.5 to 3 ns over each entry or key, so half the time would need a fused decoder and lookup.
- **The scan misses its 4 ns.** Of 6.8 ns in a profile, the two gathers took 1.7, the kernel's copy and the checksum 1.2, unpacking 0.8, the sums 0.6, and arithmetic 0.6. About 1.9 ns are spread over hundreds of functions that run once for each vector.
  Fusing unpacking, gather and sum can remove little of the first four, and was not built. Larger batches would divide the last part.
- **From disk** a scan of 980 MiB takes about 0.95 s. A sequential read takes 0.55 s, but the same bytes through `POSIX_FADV_WILLNEED` take 0.73 s.
- **A slow machine gets no help.** A replica takes over rows only if it has their blocks, which none has in the first execution.
- **Footers, open files and the manifest** still grow with the segments, and a restart still reads each footer.

## One pass that answers and builds

### The profile

On 30 machines, f2d3f30a took 30 ns a row in the first execution and 23 in the second, which built the partial aggregates. A quarter of the first was the kernel's clearing of new pages, and about a fifth
was its page cache and disk driver. One node with 1.7e8 sales and 2.1e7 items showed the same, so I had again been wrong to expect the kernels to dominate. New memory cost about 2 ns a byte there.

The node needed three large pieces of it: the values of all waves (240 MB), their copy in the blocks, and its own cache of column pages. The second execution took four to five times a scan, mostly in the counting sort of slopes.

### Changes

The gains are from single profiles of that node on a busy AMD EPYC, in CPU seconds. A scan with cached blocks takes 0.65 to 0.75.

| change | gain |
| --- | --- |
| Each wave writes its values into the blocks, and a build adds nothing to the page cache | together about 1.0 of page faults, and 350 to 400 MiB of resident memory |
| The union finds the end of each slice by a forward search. The cache misses of the binary search had waited for each other | 0.4 |
| Up to 16 segments share the frequent keys of the first, and add their slopes to one matrix. Counts without a NULL share one accumulator | the build falls from about 3.0 to 2.0 |
| The other keys are sorted, written and merged in vectors, and a key with up to 16 entries is not summed | the build of all keys falls from about 8.7 to 7 |
| The first query builds if it has to fetch a key for every four rows, and has no varying comparison | the second execution needs no scan |
| A large view whose dimension has had no update for an hour leaves all slopes to the background | the build for which a query waits is about one scan |
| A large view gets the slopes of all keys from its first use, and its standbys build them at once | no search for the sales of an unpopular item, and one build on each standby instead of two |
| Standbys build on the background thread, without the pause of seven times each step | on three nodes with 3.5e7 sales each, query threads used 2.4 instead of 6.2, and the background thread 7.8 instead of 0.7. All replicas were ready after 15 s in both |

`benchmarks/measure_cold_start.py sequence` alternated the two builds, at load averages of 95 to 140. The node also indexes all its 2.1e7 items in the first execution, which a node of the fleet does not. Every answer equalled DuckDB's.

| CPU s | first, f2d3f30a | first, new | second, f2d3f30a | second, new |
| --- | --- | --- | --- | --- |
| no update of items, files in memory | 5.07, 4.76, 4.47 | 2.76, 2.95, 3.05 | 2.73, 2.84, 3.24 | under 0.01 |
| updated items, from disk | 5.13, 3.47, 3.84 | 4.55, 4.41, 4.16 | 2.90, 2.92, 2.92 | under 0.01 |

So beside updates the first execution pays for its slopes with all of its gains, and its median is 15% higher. A scan with cached blocks is unchanged.

**Costs.** Each repeated large view that is linear in a dimension's column now takes about 40 ns of background CPU time and 3 bytes of disk for each row on each replica, also if that column never changes.

### Options that were not taken

| option | reason |
| --- | --- |
| Build behind each first answer | It doubles the CPU time of ad-hoc queries, and a second query that follows at once still waits. Not built. |
| Answer the second query by a scan, and build behind it | The third query then waits for the build, so a backlog grows by one scan. Not built. |
| Always build the slopes of all keys | I had estimated 18 ns a row, and measured 40. No part has over a sixth of that. |
| Build them at once if several queries wait (31572153) | I expected the searches of a backlog to cost more than that build. With three queries a second and six changes of unpopular prices a second on a cold, slowed node, the median was 15.2 and 16.6 s, against 6.1 and 4.5 s without this rule, and 28.9 and 25.2 s for f2d3f30a. Later tasks reuse a search. These answers were not checked. |

### What still stands in the way

- **The lookups** take about 1.6 s for 6e7 dictionary entries, of which the ranking has a quarter. Their 65 MB in each direction are near the minimum of this plan: 10 bits for each key and 17 for its price.
- **The frequent slopes** take 1.2 s, in about fifteen passes of which the largest has 0.17. So a second execution that has to build them takes 2.7 times a scan. That is the case for a small view, or beside updates.
- **A cold read** costs 0.4 s more here, and about twice that where the kernel must also reclaim pages. Direct reads would avoid both, but need threads that read ahead into the node's own buffers.
- **An owner indexes each partition on one thread,** with about 57 bytes of temporary memory for each item. That is 3 s for this node, and negligible on 300 machines.
