# Caches for two years of sales

## Problem

Two years are 1.7e8 sales for each node, and three times that on its disk, with 4 GiB of memory. Four structures had a cliff there.

| structure | need, computed | capacity | beyond it |
| --- | --- | --- | --- |
| dimension blocks | 10 bytes for each of 7e7 entries of a replica: 700 MB | 640 MiB | the whole dimension was evicted, and new segments got no block |
| column pages | 900 MB | 300 MiB | each page was copied twice, into a cache that evicted it before its next use |
| filters of random keys | 1 GB | 600 MiB, shared with index pages | they were evicted and rebuilt continuously |
| scan sharing | 1.7e8 rows | one wave of 2.1e7 | off |

A restart or a change of more than 32,768 prices also discarded all blocks.

All measurements are from `benchmarks/measure_history.py` on 32 AMD EPYC (Zen 5) cores at a load average of 60 to 220. The old and the new build
alternated, both with the scan path at `opt-level = 3` and the rest at 1. Wall times varied threefold, so only CPU times count.

## The scan

| part of the main query | C loop, ns a row | old build, from a profile |
| --- | --: | --: |
| read and unpack 5.3 bytes, at 21 GB/s | 0.25 | 0.45 |
| gather the price from 2 MB | 0.56 to 0.71 | 0.9 to 1.0 |
| gather the region from 1,400 stores | 0.30 | 0.3 |
| add to the group | 0.30 | 0.33 |
| everything else | about 0.15, computed | about 2 |
| total | 1.6 | 4.1 |

The same query took 9.9 ns on an Ice Lake machine, so the target of 4 ns says more about this processor than about any change.

- **I expected fused kernels to be the gain. They are not:** the four kernels are within 0.5 ns of the C loops together. Half of the time is a tail of
  hundreds of functions, about 6 µs for each vector of 4,096 rows. Larger batches would divide that; they were not built.
- `vpgatherdd` took 0.38 ns against 0.30 for scalar loads from the small table, and 0.56 against 0.58 with prefetches from the large one. It was not adopted.
- A cache of freed blocks for each thread gained 15% by itself (4.47 and 4.45 to 3.88 and 3.73 ns). It was dropped for the equivalent `allocator_cache.rs`.
  The warm figures below include it.

## Column pages

A full cache now admits one missed group in 17, and the others are read through a 64 KiB buffer. A miss also asks the kernel for the next two groups.

| 256 MiB, no `items`, ns a row | old | new |
| --- | --- | --- |
| from the kernel's cache | 2.7, 2.9, 3.1 | 2.3, 2.7, 2.5 |
| from disk, after a restart | 6.0, 5.4, 6.4 | 5.7, 6.9, 6.6 |

The read-ahead shows no gain on this virtual disk, and costs up to 1.5 ns a row. It stays because four columns interleave on one file descriptor, which
should matter on a disk with real latency. **That was not measured.** Neither were the sharing across waves, which has a test of its exactness, and the yielding of the verification, which has no test.

## Key filters

| µs for each insert into 4.5e7 random keys | 4,096 MiB | 256 MiB |
| --- | --- | --- |
| old | 22, 21 | 61, 69, 66 |
| filters that shrink together | | 68 |
| those in a cache of their own | 20, 20 | 38, 34, 37 |

Shrinking alone gained nothing, although all filters then fitted. One batch of keys reads thousands of index pages and touches each filter once, so the
pages evicted the filters. A filter shrinks by dropping one word of each block, which needs no keys. Folding two blocks into one would keep eight bits for each key set, and pass
about a third of the absent keys at a quarter of the size (computed), against 16%. The remaining factor of 1.8 is the page reads of false positives.

## Blocks without hashes

The hashes only serve to find the entries of changed keys. The options, computed for 204 segments and 100 changes a second:

| option | bytes for each entry | cost |
| --- | --: | --- |
| keep the hashes | 8 | |
| keep the compressed dictionary | 3.4 for the workload's keys | a decoded page for each key and segment |
| nothing | 0 | 20,000 page reads a second, which may come from disk |
| buckets of 16 one-byte fingerprints (chosen) | 1.3 | a page read for 6% of the absent keys and for each present one, which is then remembered |

The smaller blocks keep their hashes, within an eighth of the cache, because a merge takes its values from segments that no longer exist.
Eviction by age would discard each block of a repeated large scan just before its use. So blocks have a decaying frequency, and the frequency of a candidate omits the running scan.
Otherwise a query after a pause would displace the blocks that it is about to use. **A slice whose blocks exceed the cache was tested for exactness, but not timed.**

## Restarts

| first query after a restart, ns a row | runs | warm |
| --- | --- | --- |
| old | 52.9, 52.7, 40.5 | 4.3, 5.0, 3.8 |
| new | 6.2, 6.1, 6.6 | 4.0, 4.3, 3.7 |

Files that are written continuously would also survive a crash, and could hold the blocks that exceed the memory. They need a log of the changes since each file's label, and a part in
the erasure protocol. A file that exists only while its node is down needs neither, so I chose that.

- The restored label is checked with the owners directly. Through the relay, one old label would make the whole region discard its blocks.
- A block in memory keeps deleted values: at keys without a row, in its bounds and among its interned texts. The file is therefore encoded from the live values only.
- With a restart 4 s after the first query, two of three runs cost 38 ns a row. The nodes had not yet fetched the blocks of their other replicas, and I assume that a task moved to one of those.

## Price feeds

| first query after a tenth of the prices has changed, ns a row | old | new |
| --- | --- | --- |
| 400,000 items; the increase over a warm query | 1.5, 2.8, 3.7 | 1.5, 1.2, 1.6 |
| 7.2 million items on each node, 18 times the fleet's; the total | 16.1, 15.8, 19.9 | 17.9, 16.5, 19.5 |

I expected a tenfold gain. With four segments on a node, the owners' scan of the dimension is most of the cost in both builds. The new build
saves the sorting and sending of each segment's keys, which grows with the history; 68 segments were not measured. These runs precede the merge of similar lists in `intersect_hashes`.
Raising the limit of changed rows was rejected by computation: 4 million rows as values take about 400 MB at the relay.

## Not done

- Blocks beyond the cache take the ordinary lookup, which costs several times a warm scan. So a sixth of the memory is more than 1.5 times slower.
- Footers and file descriptors still grow with the segments: 204 of each, and about 80 MB, at the target (computed).
- Loading is unchanged. The [run on 300 machines](three-hundred-machines.md#the-load) extrapolates to 50 to 80 minutes for 17 times its rows.
