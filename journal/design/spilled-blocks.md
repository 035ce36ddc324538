# Dimension blocks beyond the memory

## Problem

[The caches for two years](large-tables.md) were measured on a slice with 1e7 sales for each node. `benchmarks/measure_full_node.py` now
loads the target's 1.7e8 into one node, with a million distinct items in each segment. With a sixth of the memory, the main query took
three times as long: the segments without a block sent all their keys to the owners in each query.

The full memory has the same cliff further out. Three replicas need 700 MB for `price` alone, and the capacity is 640 MiB. It also shrinks while
queries reserve memory, so a backlog of queries dropped the blocks, which made each query slower and larger. And a full cache discarded all columns after an idle minute.

## Options

| option | why not |
| --- | --- |
| one table of all the node's items, and a bitmap for each segment | A bitmap over 2e7 items has 2.5 MB, and a block 3.4 MB (computed). |
| blocks in a mapped file | A full or failing disk raises SIGBUS, and queries share the buffers that a refresh changes. |
| named files with their labels, which also survive a crash | Each erasure would have to rewrite them before it completes. |
| values in a file, fingerprints in memory | The fingerprints of one replica are 98 MB, and the capacity at 683 MiB is 107 MB (computed). |
| **values in an unnamed file, no keys, and one log of changes** | chosen |

A spilled block keeps the label of the others. Each refresh merges its changes into a log, and a load applies those after the block's write.
It finds their entries in the segment's own dictionary. At 131,072 logged keys the oldest blocks are written again, which is every 22 minutes at 100 distinct prices a second.

The buffers are stored as they are in memory, so a load is one read. AES-GCM under a key in memory replaces a checksum. It also means that
the file holds no readable erased value, so erasures need not know about it.

## Results

Both builds fully optimized, alternating, on an otherwise idle virtual AMD EPYC. The host slowed the second new run and the third old one.
The cells are CPU ns a row. The new build had the spilling and the parallel build, but not the changes under "Waiting for a build".

| main query, beside updates of items | 67d3e447 | new |
| --- | --- | --- |
| 4,096 MiB | 5.6, 5.6, 7.6 | 5.4, 7.6, 5.0 |
| 683 MiB | 17.1, 14.9, 20.4 | 6.2, 8.6, 6.2 |
| 683 MiB, after a restart | 17.7, 15.3, 19.6 | 6.1, 8.5, 6.1 |
| 683 MiB, from disk | 22.9, 19.9, 19.0 | 10.5, 12.0, 10.1 |
| 4,096 MiB, without any block | 17.9, 30.0, 34.5 | 23.1, 23.0, 21.7 |
| the same, elapsed ms | 2,113, 3,769, 4,360 | 2,282, 2,279, 2,183 |

The spilling alone gave 7.5 at 683 MiB and 6.4 at 4,096 MiB, in one run on a busy Xeon. The benchmark updates only 10,000 items, so
the cost of a long log was not timed.

## The first build of the blocks

It ran on one thread, and did not yield for a whole segment group. It now runs as tasks of 288,000 keys. A profile showed three more costs, which were removed together:
a store and a load of the same hash in the deduplication (6%), a division for each fingerprint (4%), and the search of blocks without hashes (7%).
**The medians fell, but within the old build's range, so this is no measured gain.** Without that search, more keys go to the owners, which one node does not show.

## Waiting for a build

On 30 machines, queries at 1.5 a second ended in `53200`. Two causes were found by reading, and their effect was not measured:

- A task waited for the build lock behind the builds of later segment groups, for at most 8 s in all, and then sent its own keys. It now leaves the queue once its blocks
  exist, and the timeout restarts whenever a build ends.
- A step of the backfill could reserve 370 MB, and its failure discarded the whole dimension. A step now takes a quarter of the capacity, and the dimension
  is discarded only if the step has interned texts.

## What was not changed

- **The warm scan misses its 4 ns.** On a Xeon, the gather of prices is 18%, the kernel's copy of pages 15%, unpacking 11%, the sums 8%, the copy of a block for its changes 4% and the
  gather of regions 4%. In C, the gather from 2 MB took 1.31 to 1.47 ns with the present prefetches, 1.61 to 1.72 with prefetches into the second-level cache, and 1.11 to 1.16
  with `vpgatherdd`. That would gain 4% of the query, so it was not adopted.
- **From disk** the scan is limited by its two threads, not by the disk: the kernel's reads add about 3 ns a row.
- **Loading.** 24 nodes of 320 MiB receive blocks of about 13,000 rows, as 300 nodes of 4,096 MiB do. `measure_load.py --scale 0.012` used 1.8 µs of CPU a row there, for the
  loader and three replicas, and 1.35 µs on 6 nodes of 2,048 MiB with large blocks (single runs, busy machine). 23,000 rows a second thus need 4% of a core.
- **A restart** opens every footer, which takes about 1.5 ms for each segment. Footers, file descriptors and the manifest still grow with the segments.
- A node that is killed loses its blocks.

My first data set gave the one node all 2.5e7 sold items. Their index needs 802 MB, so at 683 MiB a forced semi-join failed with `53200` before any block existed.
A partition of the fleet has 133,000 items.
