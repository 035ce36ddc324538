# Merged partial aggregates, and slopes in a file

## The problem

[Thirty machines with 1.7e8 sales each](two-years-on-thirty-machines.md) collapsed under 100 price changes a second, with most samples in the search for a changed item's rows.
[Slopes](slopes-in-the-build.md) should have prevented that, and on one node with as many rows they did.

The difference is the order of the rows. One loader gives each segment one or two weeks, so an item has about 10 groups in it. Many loaders at different speeds put many weeks
into each segment, and an item then has up to 312 groups in each of 68 segments. Those slopes exceed their memory, the less popular changing items lose them, and each of their changes searches every segment.
`measure_main_query.py --shard-count` loads such segments, and one node then shows stalls. That the fleet's segments had this order is inferred, not observed.

The driver also hid two cases. It changed only the 2,000 most popular items, and a second run on the same cluster wrote the prices of the first, so its first 20 s changed nothing.
It now has `--ordinary-price-percent`, and a price depends on the previous one.

## The limit

| change | rows in a partition of 1.7e8 | least work | cost by rows, for three replicas at 100 a second |
| --- | --: | --- | --- |
| a popular item | 5,800 to 120,000 | 312 multiplications, about 1 µs | 68 searches of 2.5e6 codes, and a page for each row and column: many cores |
| an ordinary item | about 4 | one read and 4 multiplications, about 5 µs | 68 dictionary pages and 3 searches: 2 to 4 cores, or 0.8 in batches of a second |

All of these are computed. The least work is under 0.2% of a core.

## The options

| option | why not |
| --- | --- |
| posting lists from each key to its rows, shared by all views | They take 11 MB for each segment. A correction still reads four columns at random, twice: an estimated 18% of a core for ordinary items, and far more for the others. |
| one pass over all codes for each period, shared by all queries | It costs 0.2 CPU s for each partition and period, and a query between two passes is not exact at its own cut. |
| slopes of all keys for each segment, in a file | A change reads 68 pages for each partition and view, or 20,000 a second on a node. |
| one partial aggregate for the whole partition | A segment that expires or is rewritten would discard all of it. |
| always build the slopes of all keys | The build takes about twice as long, and each view takes an estimated 3 bytes of disk for each row, also if those prices never change. |
| **up to 16 final segments share their groups and one paged table of slopes; frequent keys first, and all keys once searches cost too much** | chosen |

Only the chosen one was built. A change now reads five pages for each partition, and needs no dictionary, index or column, so it evicts no owner's key index.

- A segment's slopes come from a counting sort by its dictionary codes, which are already in hash order. The tables of the members are then merged page by page.
- A merged table covers the keys that are frequent in all members. That needs no record of which member covers which key.
- The searches for other keys fill a leaky bucket. It leaks 3% of a core, and holds twice the rows of the view. The limit grows eightfold after each overflow, because the new build may lack the memory or the disk.
- With a file, slopes get an eighth of their former memory. Under memory pressure a view is evicted whole, its queries scan, and their memory keeps the pressure up.

Three more causes of a backlog were found by reading, and were not measured apart:

- A task that waited for the owners held all the node's dimension blocks. A refresh then had to copy each changed block, about 480 MB in the fleet, under the lock that all queries take. A task now keeps only its own blocks.
- One timeout of a call for changes discarded the view, so an overload caused a new build. A task with a large view now asks up to four more times.
- The tasks that had waited for a build corrected its result one at a time, each with its own round trip. They now release the lock first.

## Results

All runs are on one busy Xeon, at load averages of 35 to 150. The old build is a61d15bc, fully optimized. The new one has the planner and the network at `opt-level = 1`, and also other changes of the same day.
The builds could alternate only once, because the old one cannot open the new segment format. The driver checked every answer, and all were exact.

One node with two threads and 4 GiB had 1.7e8 sales from 60 shards, and 2.3e6 items. After four warm-up queries it received 10 main queries and 100 price changes a second, for 20 to 30 s.

| changed items | old: median / p99, ms | new: median / p99, ms |
| --- | --- | --- |
| the 2,000 most popular | 18 / 543, 17 / 175 | 17 / 40, 16 / 35, 18 / 55 |
| 8,000 ordinary ones | 10,900 / 17,100, and still growing | 24 / 7,350: a backlog that clears after 8 s, and then 17 to 35 ms in one sampled query of each second |

That backlog is the build of all keys. Its file had 470 MB, or 2.7 bytes for each row. The second execution took 4.3 to 5.5 CPU s, against 4.7 to 5.6. At 50 queries a second, all of the task's start, with the corrections,
had under 4% of the node's CPU time in an earlier commit of this design, and planning had 38%.

The slice is `measure_main_query.py --nodes 3 --scale 0.025 --memory-mib 400 --rows-per-second 600 --shard-count 10`, with phases of 12 to 20 s at 50 queries a second. The old build was not run on it. No query failed.

| run | cold: median / p99, s | warm: median / p99, ms |
| --: | --: | --: |
| 1 | 9.8 / 18.1 | 17 / 814 |
| 2 | 13.4 / 21.7 | 15 / 37 |
| 3 | 11.2 / 16.0 | 19 / 43 |

## What failed

- The first rule merged segments only up to 4,096 groups, or a quarter more than the largest member had. The view by category, region and week then spent 9% of the node's CPU time on shifts and as much on testing
  groups, probably because few segments were merged. Testing a group costs about 1 ns, so the limit is now 65,536.
- Prefetches in the counting sort and a writer without branches lowered the build from 3.1 to 3.5 times a scan to 2.9 to 3.0 times. The old build also took 2.7 to 3.0 times a scan.
- With an earlier commit, one run of the slice at a load average of 150 needed 127 s to clear its cold backlog, and four others 2 to 11 s. They showed views being evicted and built again, so slopes got less memory.
  That did not remove the cold backlog, whose main cause was a [priority inversion](priority-inversion.md).

## What stands in the way

- **The second execution costs three scans.** In its profile, scattering the slopes had 17%, counting and assigning the slots 14%, and writing the pages 11%. Dense sums for one set of keys, chosen once for all members, would avoid the sort for frequent keys.
- **The build of all keys is a stall**, once for each view and replica. Queries cannot use the old partial aggregates meanwhile, because their searches are what costs too much.
- **A change that is no shift**, such as an item's category or a store's region, still searches each segment.
- **The refresh of the dimension blocks** still costs something for each change and segment: a dictionary page, unless the block remembers the key's code. That was 1.3 to 2.8% of a core for one replica.
