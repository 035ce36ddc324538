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
