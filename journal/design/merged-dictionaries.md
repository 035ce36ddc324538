# Merged dictionaries, and aggregation in shards

## Problem

The seven retail queries had a geometric mean of 0.337 s at scale 0.1, against a target of 0.12. Profiles showed that most
time went to work per dictionary entry, not per row. A partition has 10 segments with about 750,000 items each, but only
2.7 million different items (computed), so each key was sent, probed and hashed about three times. `top_items` put every
entry into a hash table twice, and the owners of `items` indexed their primary key for every query.

## Design

- **Merged dictionary.** The union of a column's dictionaries over up to 32 million rows, with one bitmap per segment. A
  lookup sends the union, and a segment's table is the reply filtered by its bitmap. Groups and distinct sets of different
  segments merge by position. Small and new segments keep their own dictionaries, so writes do not invalidate it.
- **Cached primary key index.** It holds the keys of all stored rows, so it serves every cut. An update adds no key.
- **Cached visible entries** of a dictionary whose segment has deleted rows, for `EXISTS`.
- **Shards.** Groups beyond a core's cache are divided into 128 shards, by code range or by hash, and each is merged alone.
  The final phase does the same, and hands over to DataFusion's spilling operator if it lacks memory.
- **Aggregate first** if the groups are about as many as the join's keys: `sum(quantity) * price`.

The three caches depend only on a node's own segments, never on a query's filters or on a reply, and are in the bounded
page cache. The first query after a load or a restart builds them, which added 0.1 to 0.8 s on a busy machine.

## Each change's own gain

Measured: CPU ns per sales row from `system.last_query`, the lowest of 2 to 6 runs, at scale 0.025 on 3 nodes of 3 threads.
A partition then has as many rows as at scale 0.1 on 12 nodes, but a third of the distinct items, and lookups stay on the
node. The machine had a load average of 45 to 120, and one binary varied by 25%, so smaller differences are not
established. A build took 4 minutes, so each step holds several changes.

| step | region, week | category | margin | top items | top brands | distinct | unsold |
| --- | --: | --: | --: | --: | --: | --: | --: |
| before | 11.3 | 5.6 | 15.3 | 37.4 | 4.3 | 17.2 | 3.3 |
| merged dictionaries, cached key index, shards in the leaf, selections as bitmaps | 9.5 | 4.2 | 10.3 | 21.4 | 3.8 | 8.8 | 1.7 |
| aggregate first, sharded final phase, unrolled gathers, reuse of freed vectors | 8.3 | 5.1 | 10.8 | 11.7 | 4.0 | 7.8 | 1.5 |
| short texts interned as integers, sparse decoding, prefetched updates, reuse of small blocks | 8.3 | 4.3 | 8.2 | 10.8 | 2.8 | 8.1 | 1.0 |
| 32-bit tags in the owner's index | 7.9 | 3.6 | 9.3 | 8.3 | 2.7 | 7.8 | 1.3 |

These changes each had one query in whose profile or plan they were the main item. The last four are probes on 12 nodes,
with one run each.

| change | query | before | after |
| --- | --- | --: | --: |
| `IS NULL` and `count(column)` read codes, and do not decode the dictionary | `purchase_frequency_histogram` | 21.5 | 10.1 |
| a function of few values is estimated to have few, so `count(DISTINCT)` uses hash lists | `assortment_by_format_quarter` | 71.2 | 8.3 |
| a semi join moves to a much smaller input, and the scan is fused again after eager aggregation | `revenue_above_category_mean_price` | 58.0 | 11.8 |
| aggregate first also where a group has up to four join keys | `top_category_brand_pairs_in_hypermarkets` | 35.3 | 19.2 |
| keys in hash order are shuffled as hash lists | `top_items`, bytes per row | 0.19 | 0.15 |
| cached visible entries | `unsold_items_by_category` with 1% of rows changed, against loaded rows | 8.5 times | 1.7 times |
| a `CASE` of text literals chooses among ids | by a size class of `quantity * price` | 102 | 9.6 |
| an expression without a kernel is memoized | by `floor(quantity * price / 50)` | 624 | 91 |
| kernels for `abs`, `least` and `greatest` | their sums by `customer_id % 10` | 76 | 56 |
| a sparse selection from a large array is a gather | distinct customers of each store | 82 | 56 |

## On an idle machine

Measured with `compare_peers.py` at scale 0.1 on 12 nodes, on another virtual machine with 32 AMD EPYC cores. Seconds,
medians of three runs, each line on a newly loaded cluster. 24378d9 has the first two steps above.

| commit | region, week | category | margin | top items | top brands | distinct | unsold | geometric mean | set 1 | set 2 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| before, from `baseline.md` | 0.338 | 0.131 | 0.442 | 1.601 | 0.167 | 0.593 | 0.158 | 0.337 | | |
| 24378d9 | 0.348 | 0.107 | 0.425 | 0.409 | 0.126 | 0.441 | 0.101 | 0.232 | 0.473 | |
| 6c587d3 | 0.327 | 0.096 | 0.418 | 0.373 | 0.134 | 0.456 | 0.087 | 0.221 | 0.364 | 0.505 |
| 6c587d3 | 0.329 | 0.097 | 0.368 | 0.350 | 0.118 | 0.432 | 0.086 | 0.210 | 0.363 | 0.485 |
| 6c587d3 | 0.328 | 0.100 | 0.428 | 0.390 | 0.129 | 0.457 | 0.085 | 0.223 | 0.376 | 0.532 |

The first line is from a different machine, so only the gain of `top_items` is certain, and the main query shows none.

## Distance from the roofline

The model of the main query with a cached merge takes 6.9 ns per row, or about 0.1 s here. From 7.9 ns at scale 0.025 I
expected 0.11 s. It took 0.33 s, which is 35 ns of a core per row. I measured at full scale too late to find the cause.

- The small setup hid cache misses. With the dictionaries of scale 0.1 (a quarter of its sales and all its items, on 3
  nodes), the query costs 14 ns. A segment's price table is then 1.5 MB and the L2 cache 1 MB. Queries without a large table
  took about twice the predicted time, and `top_customers_by_spend`, which updates 23 MB of slots at random, six times.
- On those 3 nodes, the query threads were busy for two thirds of the wall time. A partition is now one wave, so its
  lookup no longer overlaps its scan.
- I did not record whether the idle machine has AVX-512. Without it, each segment listed all entries of the merged
  dictionary three times. Two of those passes were removed afterwards, and that gain is not measured.

The next things to try are a profile on the idle machine, codes ordered by frequency, so that the frequent items share
cache lines, and one row of states per group instead of one array per aggregate.

## What failed, and wrong guesses

- An AVX-512 gather for the bitmap test of a selective join took 16% of the samples, and the scalar loop 11%. In a
  microbenchmark on a table of 1.5 MB, a value cost 1.4 ns with a clamped index, 0.77 unrolled after one vectorized range
  check, 0.83 with the gather instruction and 0.91 with prefetching. Prefetching helped only updates: 1.7 to 1.2 ns.
- I expected the reuse of freed vectors to remove the allocator's 5 to 12% of the samples. Those were cache misses on the
  free lists of small blocks, and about half remain with those reused too. [Its gain](expressions.md#the-allocator) is about 10%.
- The owner's probe was 1% of the profile here, and 17% on 300 machines. There a request has 10,000 keys for a partition of
  133,000, so each streams the whole index through the cache. Hence the tags, which cut it from 22 to about 7 bytes a key.
- The group table used the key hash, of which a partition or a shard has only a narrow range. It now has its own hash.
- An exact top-N by thresholds was not built: after the merge, the shuffle and the join are a quarter of `top_items` on one
  machine, and thresholds would serve only sums of non-negative values.

## Known slow cases

- Every reply of a lookup carries its own dictionary of texts: 85 MB for 50,000 brands on 12 nodes.
- A week of sales has fewer rows than twice `items`, and then takes a hash join: 7.4 ns per stored row, against DuckDB's 4.8.
- Tens of millions of groups with a text key (brand and store) cost 275 ns per row, mostly to copy the text. DuckDB needs 344.
- `count(DISTINCT)` of few values in millions of groups is two ordinary aggregates: 70 ns, against 55.
- A common table expression is computed once for each reference.

## Unique keys

The shards made the combiner cost 19% on a unique key that an expression hides from the planner: every group was divided and
kept, and only then found not to merge. Now one shard is merged when the task has 262,144 groups, and later groups bypass the
shards if fewer than 1 in 200 repeat. The threshold of 80% that stops the hashing would be wrong here, because a sample of this
size shows few repetitions even for a key with a million values.

Measured with the two unique-key cases of `measure_traffic.py --scale 0.1 --nodes 30`, as two medians of 15 alternating runs:

| build | `combiner = off`, s | `combiner = on`, s | CPU off / on, s |
| --- | --: | --: | --: |
| before | 0.340, 0.328 | 0.409, 0.389 | 7.0 / 8.4 |
| with the bypass | 0.313, 0.311 | 0.301, 0.284 | 6.9 / 6.4 |

## Prefix lookups, cached pages and dense sets

Commits 5c681c3 (the first three rows) and d07b8b0 (the others) came after the sections above. No change's own gain was measured.

| problem | change |
| --- | --- |
| A lookup sent whole keys. | It sends the upper halves of their hashes in the Elias-Fano code. The owner proves which keys matched, by their lower halves or a checksum of them. After a mismatch the whole keys are sent. |
| Each vector paid for every kernel call, however few rows it kept. | Such vectors pass the remaining steps together. |
| Selection by bitmap was scalar without AVX-512. | It has an AVX2 form. |
| Warm scans spent up to a third of their time copying and verifying pages. | A third of the page cache holds verified pages of columns, still packed. It is separate from the indexes, so a scan evicts nothing that a write needs. |
| Distinct counts shipped hashes of ids that fill a progression. | Such sets are bitmaps, divided by ranges of values and united without hashing. |
| Each partition's reply repeated the same texts. | The partitions of a node share one dictionary. |

Their joint effect, with all other commits in between, as medians of three loads in seconds. The lines are from different machines
of one size and did not alternate, so the differences of `top_items` and `top_brands_last_four_weeks` are not established.

| commit | region, week | category | margin | top items | top brands | distinct | unsold | geometric mean |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 6c587d3, from above | 0.328 | 0.097 | 0.418 | 0.373 | 0.129 | 0.456 | 0.086 | 0.221 |
| 9cea319, from `baseline.md` | 0.177 | 0.050 | 0.240 | 0.331 | 0.120 | 0.142 | 0.051 | 0.127 |

The main query now takes 19 ns of a core per row (computed from the wall time), against the model's 6.9.
