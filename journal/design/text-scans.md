# Text scans and text keys, and where ad-hoc queries spend their time

## The problem

Queries of a web log were the weakest ad-hoc workload: the worst took 3 to 4 times DuckDB's CPU time. TPC-H took as long as in DuckDB, and the retail queries half as long.

## Method

Four local nodes of 2 threads and 2 GiB, on a 32-core Xeon with a load of 50 to 200. Figures are CPU milliseconds of all nodes without their maintenance and gossip
threads. Equal runs differ by up to 25%, and a loop takes up to twice as long as on idle cores. The data were 5 million hits of `crates/workload/sql/web_log`, the
10 million orders of `web_shop`, and TPC-H at scale factor 2. Every answer of the later build equalled DuckDB's. That build had the planner and the SQL functions at optimization level 1.
For the texts and `queries_3.sql`, the earlier build was a fully optimized a61d15bc, which favors it by about 7%. For the other rows it had the same settings.

## Where the time went

Each share is from a sampled profile of one pass over the queries, before the changes.

| workload | largest costs | limit |
| --- | --- | --- |
| texts, without the regular expression | zstd 18%, interning long keys with `memcmp` and hashing 20%, copies 7%, LZ4 in the exchange 4% | A `LIKE` over URLs of 70 bytes took 110 ns a row. Reading 29 stored bytes, decoding them and searching take about 25 ns on an idle core (estimated from the table below). |
| TPC-H | filters of plain scans 14%, decoding text pages 7%, reading and verifying pages 6%, aggregation 11%, routing 5%, `LIKE` 3% | Not computed. No function has more than 6%. |
| retail | aggregation 21%, routing and decoding exchanges 16%, gathering and interning short texts 13% | A shuffled grouping can take 21 ns a row ([computed earlier](adhoc-operators.md#the-roofline-and-what-is-missing)). With four keys it took about 100. |

## The compression of short texts

Bytes for each row, and nanoseconds to encode and decode it, in pages of 64 KiB. Each time is the best of nine.

| column | raw | zstd level 1 | zstd level -1 | LZ4 | FSST |
| --- | --: | --- | --- | --- | --- |
| URL | 69.7 | 20.1, 203, 61 | 27.3, 196, 53 | 30.9, 139, 31 | 28.3, 151, 14 |
| title | 40.5 | 13.0, 133, 41 | 19.4, 130, 36 | 21.9, 99, 28 | 20.5, 126, 10 |
| `o_comment` | 48.5 | 12.6, 165, 40 | 13.9, 164, 40 | 19.3, 106, 15 | 15.7, 112, 8 |
| e-mail address | 24.0 | 5.9, 48, 16 | 11.0, 43, 12 | 14.0, 37, 5 | 8.6, 53, 5 |
| random address | 25.1 | 18.8, 27, 26 | 25.1, 4, 1 | 25.2, 3, 1 | 24.1, 128, 12 |
| numbered name | 18.0 | 0.6, 24, 9 | 1.2, 23, 8 | 4.2, 15, 4 | 6.8, 43, 3 |

FSST is smaller and faster than LZ4 for natural texts, so I chose it. A trial on one page keeps zstd where FSST would be over 1.75 times as large or save nothing, as in the last two rows.
Long values [keep zstd](segment-format.md#long-text). **The cost is disk space:** the web log grew from 299 to 370 MB, and TPC-H from 583 to 631 MB. The orders of the web shop kept their size.

- Training takes 0.8 ms, so the first four pages of a column use zstd, and the deltas of small commits never train.
- A page is one stream of codes. Random access needs a second length for each value, and reading and verifying the page would still cost half of decoding it (estimated).
- Each page has its own symbol table of about 1 KB, so merges still copy pages. But a table holds parts of the values that it was trained on, which an erasure must remove.
  So a merge that excludes any row of a segment encodes its FSST pages again.
- The library panics on a truncated escape or a short output. The reader decodes 512 codes at a time and checks both, which cost under 10%.

## What each change gained

A build took 10 to 17 minutes, so the changes were built in three sets. The table gives the query that each dominates. Figures from different sets are from different minutes.

| change | query | before | after |
| --- | --- | --: | --: |
| FSST | a count with `url LIKE '%google%'` | 838 | 385 |
| one search for a whole batch | the same, in a quieter minute, with 532 before both | not measured | 222 |
| FSST | a filter on the URL and a sum of its length | 1511 | 592 |
| a reader keeps the pages that it reads twice | the same | 398 | 255 |
| prefetching in the table of long keys | a count by URL | 4042 | 2516 |
| the ids of one text key index an array | the same | 2516 | 2263 |
| regular expressions step their automata directly, and keep them between batches | the host of each referer | 6150 | 4143 |
| a kernel computes a key that needs interning | a count by `round(amount / units)` | 1057 | 60 |
| `(a, b) IN (subquery)` in `WHERE` omits its test for NULL | `reused_coupons` | 1252 | 568 |
| the same, where that test compared all pairs | `last_orders_of_products` | 46755 | 178 |
| keys propagate into grouped subqueries | three queries of one or three customers | 42, 91, 73 | 16, 29, 33 |
| plain scans use the page cache, with FSST and `LIKE` | TPC-H, geometric mean of three runs | 165, 161, 156 | 150, 141, 136 |

Copying NULLs from the start of a dictionary, to save a mispredicted branch, gained nothing that I could measure (942 and 903).
The 30 retail queries of `queries_2.sql` took 443, 483 and 543 before, and 491, 463 and 504 after: only `reused_coupons` changed clearly.

Commit 6518358c had the key propagation already. Its planner test failed because nine keys now become a list, which makes the expected semi-join needless.
I did not restore its cache of decoded text pages or its single transfer thread, and measured neither. FSST already shortens what that cache saved.

## Queries that were written afterwards

No code changed after the 15 queries of `web_log/queries_2.sql` and the 15 of `web_shop/queries_3.sql` first ran. The builds alternated three times.

| geometric mean | before | after | after, divided by DuckDB's |
| --- | --- | --- | --- |
| texts | 765, 751, 760 | 523, 517, 511 | 1.00, 1.13, 1.01 |
| retail | 860, 777, 837 | 694, 561, 587 | 0.92, 0.73, 0.80, 0.76 |

The retail gain is nearly all from `last_orders_of_products`. The others, but for `unit_price_bands`, took 0.94 to 1.14 times as long as in the fully optimized build.

## Wrong guesses

- A first profile showed TPC-H at 1.7 times DuckDB's CPU time. Compaction was still running, at a low priority on the busy machine.
- I expected cold caches to dominate first executions. After a restart, with the files in the kernel's cache, they cost 11%.
- FSST seemed five times slower in the scan than alone, and I suspected its training. The scan decoded each page twice, for the filter and for the sum.

## What stands in the way

- **Groupings** have a flat profile, with no function above 8%, and I did not change them. A row is partitioned twice, and becomes an Arrow array on both sides of the exchange.
  Combiners that leave 99% of their rows still cost their shards: 45 ns a row in the first stage of `active_weeks_histogram`.
- **A long text key** is interned three times: by its thread, its task and its consumer. A count by URL still takes 2.7 times DuckDB's CPU time, with 14% in copies and 11% in LZ4.
  Omitting the second would ship several times the bytes whenever a task has more keys than a thread's 16 MiB hold.
- **Exact division:** `floor(amount / units / 50)` takes 7 times DuckDB's time, which divides floats. A quotient of a quotient needs 256 bits.
- **An expression of a dimension's unique text**, as in `mail_domains`, runs after the join, so the texts are shipped.
- **Statistical aggregates** of floats use DataFusion's hash table, and took 1.3 to 2.4 times DuckDB's time. A correlated `>= ALL` tests pairs, and took 2.4 times.
