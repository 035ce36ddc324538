# Semi-join reduction: stored dictionaries, answered by position

## Problem

The main query joins 3 billion sales with 40 million items, and one item has 9% of the sales. A hash shuffle moves every
sale and overloads one node. A broadcast moves all items to each of 300 nodes. A combiner below the join removes little,
because few sales share an item, a region and a week. The query needs only the price of each distinct item that a node has.

## What I studied

I read abstracts and excerpts, not the full texts.

- Li and Ross, [PERF Join](http://www09.sigmod.org/sigmod/dblp/db/conf/cikm/LiR95.html), CIKM 1995. The reply to a list of keys
  is one bit per key in the order of the request. It is as small as a Bloom filter and has no false positives. I use this
  reply, and add the dimension's columns in the same order, so that the second round trip is the join itself.
- Subhani and Morrissey, [Investigating the 2-way semijoin](https://m.moam.info/investigating-the-2-way-semijoin-for-distributed-query-optimization_5c6c9348097c47e15a8b45aa.html).
  It beats two separate semi-joins only under certain conditions. So the method is chosen from statistics, per join.
- [Semi-join reduction on the Optiq list](https://mail-archive.com/dev@optiq.incubator.apache.org/msg00283.html) and
  [Pinot's runtime filter proposal](https://github.com/linkedin/pinot/issues/200) send the dimension's keys to the fact table
  and drop rows before the shuffle. That needs a selective filter. The main query has none, so it would save nothing there.
- [DataFusion's perfect hash join proposal](https://github.com/apache/datafusion/issues/816) indexes an array by `key - min`.
  Item ids are sparse, but a segment's dictionary codes are dense, so I index by code.

## The design

| method | what moves | chosen when |
| --- | --- | --- |
| send keys | each segment's dictionary, sliced by the owners' hash ranges; back come a match bitmap and packed columns | the default for a join on a primary key |
| fetch rows | the qualifying dimension rows, once per task | at most 2,048 rows, or 1/32 of a task's fact rows |
| fetch key set | the other table's distinct keys in the task's own hash range | `EXISTS` or `NOT EXISTS` from a primary key to a key that repeats 8 times or more |
| plain join | rows | the dimension has over half as many rows as the filtered fact table |

A frequent key is one dictionary entry, so no method has a hot spot. Segments without a dictionary, text and composite keys,
keys from an earlier lookup, and segments of which a filter keeps few rows compute their distinct keys per query. The last
case is decided by sampling four vectors, because estimates cannot tell a filter that prunes segments from one that thins them.

Errors must arise only from rows that the query uses. I considered per-entry error flags in the replies, and chose two
simpler rules. An owner evaluates only expressions that cannot fail. All other early evaluation is speculative, and any error
or unproved bound hands the expression to DataFusion, on the selected rows only.

## Each change's own gain

Measured on a 32-core AMD EPYC virtual machine that builds kept at a load average of 16 to 170. CPU time of one binary varied
by up to 40% between runs, so differences below that are not established. Bytes are exact. The setup was one process with six
nodes over loopback TLS, three query threads each, one replica, 4e6 items and half of the sales of scale 0.1 (1.5e8): as many
rows per node as 12 nodes have at scale 0.1. Figures are the process's CPU ns per sales row, over 3 to 5 runs (1 for the shuffle).

| change | query | before | after |
| --- | --- | --: | --: |
| the fused scan, against `join_strategy = shuffle` | revenue by region and week | 250 (7.71 bytes per row) | 15 (1.28 bytes) |
| `count(DISTINCT)` as compressed hash lists per group and bucket, not one row per value | distinct customers | 309 | 31 |
| fetching key sets, not a shuffle of distinct keys and a hash join | unsold items | 19.4 | 4.4 |
| the task's workers merge their groups, so the planner's combiner is dropped; a flag per slot instead of a count | top items | 101 | 78 |
| all narrow columns of a lookup in one word per entry | margin by category | 28 | 24 |
| step functions by bisection, not only constant vectors | `extract(hour ...)` as the key | 7.4 | 4.7 |
| the same, with `to_char` of a date format known to be constant per day | `to_char(sold_at, 'YYYY-MM')` as the key | 777 | 1.9 |
| a vector of one group is reduced without a scatter | `sum`, `avg` and `max` without keys | 7.2 | 2.4 |
| AVX2 intrinsics in the hash probe | its share of the samples, one category | 23% | 12% |
| replies packed in eight interleaved bit streams | revenue by region and week, 12 processes | 11.6 to 16.4 | 11.3 to 17.5: not established |
| text interned without Arrow's row format | top brands, 12 processes | 5.8 to 8.5 | 6.1 to 7.8: not established |

## On real processes

Measured on the same machine: `rumordb cluster start --nodes 12`, three replicas, scale 0.1 (3e8 sales) through `rumordb load`,
default settings, timed from psycopg. All seven results equal DuckDB's on the same Parquet files. The machine was never idle.
The first column is the best series of 9 runs, before which 84% of the CPUs were idle. The second is the next series, at 60%.
On a saturated machine, at their lower priority, the queries took up to five times as long. CPU is from `system.last_query`.

| query | median (max), s | next series, s | CPU ns per row | bytes per row | the faster of DuckDB and ClickHouse as shipped, s |
| --- | --: | --: | --: | --: | --: |
| revenue by region and week | 0.235 (0.288) | 0.365 | 16.4 | 1.17 | 1.33 |
| one category | 0.098 (0.102) | 0.162 | 7.7 | 0.00 | 0.13 |
| margin by category | 0.294 (0.397) | 0.477 | 22.1 | 1.42 | 1.65 |
| top items | 1.255 (2.012) | 2.074 | 72.2 | 2.00 | 2.80 |
| top brands | 0.160 (0.177) | 0.315 | 7.8 | 0.68 | 0.25 |
| distinct customers | 0.422 (0.514) | 0.830 | 25.1 | 1.16 | 1.05 |
| unsold items | 0.125 (0.224) | 0.114 | 6.8 | 0.21 | 0.20 |

The peers' times are from an earlier run on an idle machine of this size, so the comparison is only indicative.
On 30 nodes the main query took 0.231 s and shipped 1.41 bytes per row; right after the load, before compaction, 2.42.

## Distance from the roofline

A model of this plan without disk, checksums or network took 7.4 ns per row. The main query takes 11 to 17. In its profile,
the gathers of prices are about 20% (a segment's table is 1.5 MB, and the L2 cache 1 MB), the owners' probes 8%, the accumulators 6%,
and reading, checking and unpacking pages 9%. The rest is spread over copies and encryption.

Three queries are short of half the peers' time. Their work is per dictionary entry or per dimension row, not per sale:

- One category decodes and probes each segment's whole dictionary to find 20,000 keys.
- Top brands indexes every partition of `items` on each of its replicas, and sends 50,000 brand names from each partition to each task.
- Unsold items indexes a task's own keys on one thread, and scans a partly qualifying segment on each of its replicas.

## What failed, and wrong guesses

- I expected the compiler to turn a comparison with eight hashes into one instruction. It mixed scalar and vector code.
- I expected a hash table in the leaf to make `count(DISTINCT)` fast enough. It left 63 million rows for DataFusion to shuffle and
  hash again, and the query took 3 s.
- Key sets made TPC-H Q4 six times more expensive: `l_orderkey` barely repeats within a partition, so each of three replicas
  hashed and sorted all rows. Hence the threshold of 8 rows per key.
- A lookup into a table as large as the fact table cost 117 ns per row, because the owners index it per query. Hence the ratio of 1/2.
- `top_items` groups by `item_id` and `brand`. With both keys in the leaf no dense window fits, so keys that the join key
  determines are joined after the aggregate. I did not measure the alternative.
