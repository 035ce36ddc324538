# Earlier figures in detail

[The performance page](../../docs/performance.md) has each current figure once. This entry has the runs that it has replaced or only summarizes, as that page described them at commit 6ea8c764.
All but the rebuild under "Node faults" and the edits at a store are from commits before release 0.2.0. The earlier runs of [the main query under writes](slopes-in-the-build.md#twelve-nodes) and of
[the dashboard mix](selective-queries.md#the-dashboard-mix-on-twelve-nodes) have entries of their own.

Unless a section says otherwise, the machine is one virtual machine with 32 AMD EPYC cores and 125 GiB, the cluster is 12 local nodes in three regions with three replicas and default settings,
and the data is scale 0.1 of the retail workload.

## Queries

```sh
mkdir -p /tmp/queries/data /tmp/queries/current && cp target/release/rumordb /tmp/queries/current
target/release/rumordb-bench generate --scale 0.1 /tmp/queries/data
record() { .venv/bin/python benchmarks/record_queries.py /tmp/queries "$@"; }
for engine in duckdb current; do record load $engine; done
compare() { for engine in duckdb current; do record run $engine "$@"; record report $engine "$@"; done; }
compare queries:4 recent_queries:4 fact_join:4
```

A run restarts the engine and executes each of the [seven queries](../../crates/workload/sql/queries.sql) four times. The first execution
also builds rumordb's indexes; the other columns are medians of the later ones. Each cell is the median of three runs, in seconds,
with a warm page cache and without AVX-512. Every answer equalled DuckDB's. `benchmarks/draw_chart.py` draws [the chart](../../docs/queries.svg).

| query | rumordb | rumordb, first execution | DuckDB 2.0.1 | ClickHouse 26.12 † | DuckDB, tuned † | ClickHouse, tuned † |
| --- | --: | --: | --: | --: | --: | --: |
| `revenue_by_region_week`, the main query | **0.140** | 0.599 | 1.563 | 1.177 | 0.764 | 0.637 |
| `one_category_by_region_week` | 0.070 | 0.258 | 0.142 | 0.152 | **0.069** | 0.163 |
| `margin_by_category_format` | **0.257** | 0.608 | 1.755 | 2.474 | 0.524 | 1.627 |
| `top_items` | 0.487 | 0.434 | 2.949 | 3.075 | **0.194** | 0.784 |
| `top_brands_last_four_weeks` | **0.064** | 0.187 | 0.268 | 0.274 | 0.157 | 0.112 |
| `distinct_customers_by_region` | **0.421** | 0.688 | 1.278 |  |  |  |
| `unsold_items_by_category` | **0.055** | 0.271 | 0.351 | 0.225 | 0.123 | 0.150 |
| geometric mean without the distinct count | **0.128** | 0.357 | 0.690 | 0.662 | 0.217 | 0.361 |

† Measured earlier on another machine of this size, with `benchmarks/compare_peers.py --scale 0.1 --engines clickhouse duckdb-tuned clickhouse-tuned`.
That data had arithmetic instead of random customer ids, so the distinct count is omitted. A tuned peer has `sales` sorted by
`item_id`, dictionary-coded text and [rewritten queries](../../benchmarks/tuned).

The host had CPU contention in the first two runs. The main query took 0.174, 0.140 and 0.098 s. Over all seven queries, the speedup
over DuckDB was 5.3, 4.3 and 6.5, and between first executions 2.2, 1.6 and 2.2.
[The journal](baseline.md#commit-a935aec-with-random-customer-ids) has each query of each run.

| target | speedup in each of the three runs | met |
| --- | --- | --- |
| main query: twice as fast as the best tuned peer † | 3.7, 4.6, 6.5 | yes |
| each query: twice as fast as the better shipped peer | one category 2.06, 1.67, 2.58; the other six at least 2.7 | in two of three runs |
| geometric mean of six: twice as fast as the best tuned peer † | 1.58, 1.65, 2.23 | in one of three runs |

### Star queries

A star query joins `sales` with smaller tables and groups the result.

```sh
compare recent_queries:4 main_query_phrasings:4
.venv/bin/python benchmarks/compare_stars.py --scale 0.1 --seed 7 --timeout-seconds 20 --max-seconds 100
```

The first command runs [`recent_queries.sql`](../../crates/workload/sql/recent_queries.sql) and
[20 phrasings of the main query](../../crates/workload/sql/main_query_phrasings.sql), which a model wrote without having seen the code.
They ran three times, each after a restart and eight executions of the main query, whose cached prices they reuse. DuckDB's phrasings
were timed in the first of these runs only.

The second ran once. It loads [four schemas](../../benchmarks/star_schemas.py), whose items have an integer, text, UUID or composite key. Each
has NULLs, keys without a match, a snowflake and a price history. It runs the main query on each, and then
[random queries](../../benchmarks/star_queries.py) from the seed: 300 in all, or as many as fit `--max-seconds`.

The figures are speedups over DuckDB as shipped: the geometric mean, and in parentheses the worst query. The machines had no AVX-512.

| queries | first execution | repeated | target | met |
| --- | --- | --- | --- | --- |
| 19 of the 20 phrasings | 13.0 (3.6), 12.9 (3.5), 14.7 (3.1) | 15.3 (6.9), 14.4 (4.9), 16.4 (7.9) | 6 (2) | yes |
| main query on five other schemas | 1.5 (0.74) | 3.9 (1.1) | 4 (2) | no |
| 4 recent queries | 2.5 (0.38), 2.5 (0.42), 2.8 (0.53) | 3.7 (1.9), 3.8 (1.9), 3.7 (2.1) | 3 (2) | repeated: the mean, and the worst in one run |
| 59 random queries | 3.5 (0.46); 4 below 1 | 3.9 (0.47); 3 below 1 | 3 over 300; 1 for 99% | the mean, for these 59 |

DuckDB timed out after 15 s in the phrasing `calendar_dimension`, which took rumordb 0.37 to 0.70 s. It also timed out in four of the random
queries, whose speedups assume 20 s for it. These five answers are unchecked, and all others equalled DuckDB's. The slow first execution
among the recent queries is the first use of `items.category`.

| schema of the main query | first execution, s | median of three more, s | DuckDB, s | speedup |
| --- | --: | --: | --: | --: |
| integer key | 0.65 | 0.154 | 1.92 | 12.5 |
| text key | 1.47 | 0.388 | 3.56 | 9.2 |
| UUID key | 1.21 | 0.367 | 2.00 | 5.4 |
| composite key, while the host had CPU contention | 3.71 | 0.677 | 2.43 | 3.6 |
| snowflake: items refer to 50,000 brands | 0.88 | 0.492 | 2.37 | 4.8 |
| price history: three validity ranges for each item | 5.03 | 3.306 | 3.66 | 1.1 |

### Further queries

```sh
compare queries:4 large_groupings_2:2
```

A model that had not seen the code wrote [20 queries with millions of groups](../../crates/workload/sql/large_groupings_2.sql). The table has
the speedups, as above. They ran after the seven queries, whose indexes they reuse. The target is for a set that is new to the planner:
in that state, this one reached 1.59 (0.52).

| queries | first execution | repeated | target | met |
| --- | --- | --- | --- | --- |
| 20 large groupings, after the planner was tuned on them | 1.99 (0.65) | not measured | 2 (0.67) | no |

Every answer equalled DuckDB's. DuckDB is faster on two of the large groupings. The worst, `repeat_buyers_by_brand`,
takes 1.20 s against 0.78 s. The host had some CPU contention in that run.

Three older sets, `further_queries_1.sql` to `further_queries_3.sql`, have not been measured with random customer ids.
[On earlier builds](baseline.md#the-further-queries), the third missed its target of 1.5 on its first run.

### Single functions

```sh
.venv/bin/python benchmarks/compare_functions.py --scale 0.003 --nodes 3 --runs 0 --metric cpu_seconds
```

This applies 202 functions, operators, casts and aggregates to all sales, and lists the slowest first. Every answer equalled DuckDB's.
In the CPU time of first runs on a busy machine, with three threads for DuckDB, the geometric mean of the speedups was 1.9, and 65 were below 1.
The worst, at 0.01 to 0.03, are `log10`, `ln` and `sqrt` of a `NUMERIC` with many distinct values, which DuckDB computes in floating point.
Cast their operand to `double precision` if 15 digits suffice.

### Tables that were written in small pieces

```sh
.venv/bin/python benchmarks/measure_modified_tables.py --scale 0.01 --nodes 3 --runs 31
```

The sales arrive in transactions of 10 rows, 1% of them are updated or deleted, and 1% of the prices change. On a busy
machine, six queries then took 0.94 to 1.22 times as long as on a bulk-loaded copy. `unsold_items_by_category` took 1.41
times as long, above the target of 1.3.

## Large groupings and TPC-DS

```sh
.venv/bin/python benchmarks/compare_peers.py --scale 0.1 --engines rumordb duckdb --queries crates/workload/sql/large_groupings.sql
python3 -m venv /tmp/tpcds && /tmp/tpcds/bin/pip install -r benchmarks/requirements-tpcds.txt
.venv/bin/python benchmarks/compare_tpcds.py --scale-factor 10 --runs 1 --generator-python /tmp/tpcds/bin/python
```

The 22 retail queries of `large_groupings.sql` have millions of groups or read `sales` twice. The planner was tuned on them and on TPC-DS.
For Q49 and Q78, `compare_tpcds.py` compares only row counts, because DuckDB divides decimals in floating point.
[The journal](shipping-less.md) has CPU times and bytes at smaller sizes, from a busy machine.

In one run of TPC-DS, all 99 answers agreed, and the geometric mean was 83 ms against DuckDB's 78 ms. The speedup of 0.94, and of 0.23 for
the worst query (Q37), misses the targets of 1.2 and 0.5.

## TPC-H, large joins and concurrent queries

```sh
.venv/bin/python benchmarks/compare_tpch.py --scale-factor 10
compare fact_join:4    # defined under "Queries"
.venv/bin/python benchmarks/measure_skew.py --rows 20000000
.venv/bin/python benchmarks/measure_queries.py --scale 0.1
```

Each command ran once, `measure_skew.py` on an earlier build. Every answer equalled that of DuckDB 2.0.1.
The skew figures are medians of five executions. The TPC-H tables have their primary keys and no placement.
[The journal](hash-join.md#on-a-quiet-machine) has each query on earlier builds.

| work | result | target | met |
| --- | --- | --- | --- |
| TPC-H, geometric mean | 85 ms; 1.00 times DuckDB's | 1.3 times faster | no |
| TPC-H, worst query (Q18) | 349 ms; 1.9 times DuckDB's | under 3 times | yes |
| `fact_join.sql` | 1.00 s; 1.07 times DuckDB's. First execution: 1.38 s | 1.3 times faster | no |
| join with 9% on one key, a key that turns hot, or 50% NULL keys: busiest node / mean | bytes 1.00, CPU 1.08 to 1.09 | 1.2 | yes |
| aggregate over one hour of one store | median 5.8 ms, p99 7.4 ms | p99 10 ms | yes |
| stores counted by region | median 5.8 ms, p99 7.8 ms | p99 10 ms | yes |
| burst of 50 queries through all nodes, three runs | 7.7 to 9.7 s, 0.79 to 0.92 times their serial sum | 1.1 | yes |
| the ten small aggregates within that burst | median 102 to 118 ms, maximum 156 ms | not behind long ones | yes |
| a million rows to a Python client, three runs | `SELECT` 0.32 to 0.35 s, `COPY TO` 0.39 to 0.42 s | | |

The planner keeps statistics for a second. In the first second after a key turned hot, the busiest node received 1.3 times
the mean (3 million rows).

## Live writes

```sh
.venv/bin/python benchmarks/measure_ingest.py --scale 0.1 --wide --seconds 600 \
    --all-queries --queries-per-second 0.2 --price-updates-per-second 10
```

For 10 minutes, 1,400 TLS connections write 60,000 rows/s of about 670 bytes in baskets of 10, while prices change and the
seven queries run in turn. Latency counts from the time that a request was due. Staleness is the time from an
acknowledgement until another client sees the row in another region. The driver recomputes every answer at its cut.

| | one address for each client | `--shared-address`, separate machines |
| --- | --: | --: |
| rows/s | 59,999 | 59,991 |
| exact answers | 120 of 120 | 120 of 120 |
| commit, median / p99 / maximum | 2.6 / 20 / 793 ms | 8.1 / 54 / 874 ms |
| staleness, median / p99 | 0.22 / 0.38 s | 0.26 / 0.47 s |
| main query, median / maximum of 18 | 0.37 / 0.88 s | 0.87 / 1.01 s |

The second run, of an earlier build, used 12 virtual machines of 4 cores with a round trip of about 4 ms, and one client machine. Clients that
share an address are one client, so each of their queries first fetches all writes that have been acknowledged.

From the first minute to the last of the first run, the commit logs of all nodes held 113 to 114 MiB, and storage had 681
to 1,034 files. Their resident memory rose from 9,576 to 10,193 MiB as the caches filled. With `--memory-mib 512`, where they
fill within three minutes, it stayed between 4,003 and 4,479 MiB for the other six of a further run. The nodes used 7.7 cores.
Commit p99 was 13 to 26 ms in each of the first nine minutes, and 77 ms in the last.

With `--seconds 75 --queries-per-second 2`, narrow rows and only the main query, its 150 exact answers had a median of 179 ms and a p99 of
246 ms, and commit p99 was 11 ms. That is 1.7 times the idle median of 142 ms in the same run, above the target of 1.5.

Commit latency depends on free cores. On 20 cores, with compilers running on the other 12, its p99 was 101 ms.

## Transactions, loads, key lookups and memory

```sh
.venv/bin/python benchmarks/measure_transactions.py --engines rumordb --connections 3072
.venv/bin/python benchmarks/measure_transactions.py --engines postgres --connections 64 256 \
    --range-length 100 --trial-seconds 5 --seconds 15
.venv/bin/python benchmarks/measure_load.py --scale 0.1 --runs 1
.venv/bin/python benchmarks/measure_memory.py --scale 0.01 --memory-mib 512 --seconds 15
```

Each command ran once, the last on a busy machine. The last two ran on earlier builds.

| work | result | target | met |
| --- | --- | --- | --- |
| durable transactions of 10 narrow rows | 1,497,000 rows/s for 5 minutes; PostgreSQL 15: 284,000 for 15 s, its best of eight short runs | twice PostgreSQL | yes |
| `rumordb load` of the sales into three replicas | 20.6 s, and compacted after 44 s; DuckDB 26 s in this run and 6 to 7 s in earlier ones | no slower | no |
| bytes for each narrow row and replica | 19.6 stored, 46 written | 24 stored | yes |
| lookup by primary key, p99 | 0.76 ms from 1 connection, 1.52 ms from 12 | 2 ms | yes |
| idle node, PSS | 24 MiB | 32 MiB | yes |
| peak of a node during a load, live writes and queries, without the shared program | 288 MiB | 512 MiB, its limit | yes |

In each of the five minutes, staleness p99 was 0.41 to 0.58 s and the commit logs held 199 to 213 MiB. Resident memory rose
from 4.2 to 10.3 GiB with the 449 million rows. The load is limited by the one disk that all replicas share
([roofline](bulk-load.md#roofline)).

## A price feed

One statement that updates all 4 million prices is visible at every node after a median of 3.9 s, for 54 CPU s; the slowest of nine took
4.4 s. This was measured on commit 4b775a1, with 12 default nodes on an otherwise idle machine of 32 AMD EPYC cores:

```sh
rumordb cluster start --data-dir /tmp/feed --nodes 12
python benchmarks/measure_repeated_writes.py --data-dir /tmp/feed feed --rows 4000000 --updates 3
```

## Node faults

```sh
.venv/bin/python benchmarks/measure_node_faults.py --scale 0.1
```

The stores write 60,000 rows/s, and the main query runs once a second. Each fault hits three nodes in turn, in mid-query,
for 12 s; the following 8 s count towards it too. A slowed node runs for 5 ms in every 50. The figures are from one run.

| fault | queries at other nodes | their median / p99 | commit p99 at other nodes | commit p99 of the node's own clients |
| --- | --: | --: | --: | --: |
| none | 60 | 0.45 / 0.51 s | 29 ms | |
| SIGKILL | 57 | 0.46 / 0.59 s | 22 ms | 0.13 s |
| SIGSTOP | 54 | 0.47 / 1.15 s | 27 ms | 10.0 s, their timeout before they resend |
| ten times slower | 54 | 0.79 / 0.89 s | 28 ms | 2.7 s |

No query failed, and each resent basket counted once. Of 245 answers, 229 were exact. The other 16 could not be checked,
because their cut may hold a commit whose acknowledgement was lost.

```sh
.venv/bin/python benchmarks/measure_rebuild.py --scale 0.003 --nodes 9 --seconds 90 --rows-per-second 6000 --connections 140 --queries-per-second 2
```

This kills a node, [suspends](../../docs/operations.md#failed-nodes) it, and starts it again once its replicas are rebuilt. The figures are from one run on a busy machine, with 9 million sales.
No request at the other nodes failed, and all 180 answers were exact.

| phase | duration | queries at other nodes | their median / p99 | commit p99 at other nodes |
| --- | --: | --: | --: | --: |
| healthy | 25 s | 46 | 76 / 289 ms | 25 ms |
| down | 10 s | 18 | 91 / 193 ms | 47 ms |
| rebuild | 4.4 s | 9 | 66 / 207 ms | 30 ms |
| return | 3.2 s | 6 | 101 / 169 ms | 37 ms |

## A region cut, and an emptied node

```sh
.venv/bin/python benchmarks/measure_region_cut.py
.venv/bin/python benchmarks/measure_replacement.py
```

Both use a virtual machine with 8 cores. In the first, one region of a 6-node cluster at scale 0.01 is cut off for 30
minutes, in which 10 million wide rows diverge and one node of each side is killed and restarted. Every region writes, and
runs the main query once a second. The table has the p99 of one run.

| period | query | commit |
| --- | --: | --: |
| before the cut | 345 ms | 14.2 ms |
| during the cut | 376 ms | 10.1 ms |
| reconciling, with 48 queries | 832 ms | 20.8 ms |
| afterwards | 436 ms | 9.5 ms |
| reconciling / afterwards | 1.9 | 2.2 |

The ratio for commits misses the target of 2. Every replica covered all commits 16.8 s after the heal, and reconciliation sent
1.04 times the rows' size as zstd Parquet. No answer was wrong, and the exports were identical.

In the second, one of three nodes loses its disk with 30 million wide rows. It is refilled after 70 s, at the rate limit.

## Layout changes and retention

```sh
.venv/bin/python benchmarks/measure_resize.py
.venv/bin/python benchmarks/measure_retention.py --seconds 1200
```

Each ran once, on a busy machine. With 9 million wide rows, growing from 3 to 12 nodes took 32 s and moved 1.08 times the minimum
bytes. Shrinking to 6 took 8 s and moved 1.03 times the minimum.

With 60,000 rows/s for 20 minutes and a retention period of 2 minutes, the files of three nodes peaked at 838, 834 and 890 MiB in
the three thirds of the run.

## Network traffic and skew

```sh
.venv/bin/python benchmarks/measure_traffic.py --scale 0.1 --nodes 30
```

Medians on 30 nodes, from `system.last_query`: of 15 runs for the last two rows, and otherwise of three.

| query and settings | MB shipped | CPU seconds | busiest node / mean: bytes received | CPU |
| --- | --: | --: | --: | --: |
| main query | 255 (0.85 bytes for each sale) | 3.7 | 1.02 | 1.21 |
| main query, forced shuffle, no combiner, `skew_handling = off` | 7,167 | 126 | 1.92 | 1.43 |
| the same, `skew_handling = on` | 4,244 | 94 | 1.05 | 1.09 |
| `GROUP BY` with few groups, `combiner = off` | 226 | 12.5 | | |
| the same, `combiner = on` | 0.04 | 0.7 | | |
| `GROUP BY` a nearly unique key, `combiner = off` | 440 | 6.9 | | |
| the same, `combiner = on` | 348 | 6.4 | | |

## Edits at a store

`benchmarks/measure_store_edits.py --backlog-rows 10000` at commit a61d15bc, in one run:

| each transaction | its time: median / p99 | until the backlog is replicated | CPU time of the 3 nodes for each sale | peak resident memory |
| --- | --- | --- | --- | --- |
| inserts a sale | 0.76 / 1.3 ms | 1.7 s | 20 µs | 147 MiB |
| the same, and the store has `UPDATE` on `sales` | 0.90 / 1.6 ms | 1.8 s | 50 µs | 148 MiB |
| inserts a sale and decrements a stock | 4.3 / 6.9 ms | 1.2 s | 50 µs | 154 MiB |

An edit first applies the earlier transactions to the local copy, which is a second commit with an fsync. So its median meets the target of a commit, and its p99 does not.

## Commit 4e8283b7 on an idle machine

One run. The dashboard mix at 1,000 queries a second had a p99 of 5.7 s cold and 149 ms warm. First executions took 0.71 of DuckDB's time on the 30 retail queries, 1.12 on TPC-H and 1.48 on the text queries.

In that run, `measure_release.py` reported 207 of 902 answers as wrong. A driver numbers its baskets after those that it sees, and each phase started before the last writes of the previous one were visible,
so the model can count a rewritten basket twice. A small run reproduced that with 20 wrong answers of 62, and had none with a pause of 3 s between the phases, which the script now has.
I did not examine the records of the large run. Six later runs without the pause were exact.
