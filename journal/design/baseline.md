# The baseline

The tag `baseline` is commit 435cb390456b408920909eff2edb5b741816e988: the first on which the whole path ran on real
processes. Every join is a hash shuffle of scanned rows with DataFusion's operators, in the written order, and aggregates
have a partial phase. The fused scan is in the tree, but the planner does not call it.

## Figures

Measured on one otherwise idle virtual machine (32 AMD EPYC cores, 125 GiB), 12 local nodes, scale 0.1, with
`benchmarks/compare_peers.py`. The two commits ran alternately three times, each time on a newly loaded cluster. A baseline
figure is one timed run after a warm-up; the others are medians of five. All answers equalled DuckDB's. Seconds:

| commit, repeat | region, week | category | margin | top items | top brands | distinct | unsold | geometric mean | load of sales |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `baseline`, 1 | 8.262 | 1.877 | 10.173 | 6.111 | 0.455 | 6.337 | 0.434 | 2.756 | 34.4 |
| `baseline`, 2 | 7.692 | 1.764 | 9.799 | 5.605 | 0.410 | 5.772 | 0.375 | 2.529 | 31.5 |
| `baseline`, 3 | 8.417 | 1.954 | 10.382 | 6.693 | 0.503 | 6.577 | 0.484 | 2.924 | 32.7 |
| 03154ba, 1 | 0.338 | 0.131 | 0.442 | 1.601 | 0.167 | 0.593 | 0.158 | 0.337 | 19.4 |
| 03154ba, 2 | 0.310 | 0.131 | 0.524 | 1.576 | 0.159 | 0.630 | 0.141 | 0.335 | 33.9 |
| 03154ba, 3 | 0.307 | 0.127 | 0.354 | 1.478 | 0.164 | 0.615 | 0.109 | 0.301 | 34.0 |
| DuckDB 2.0.1, 1 | 1.270 | 0.114 | 1.661 | 2.726 | 0.263 | 1.141 | 0.299 | 0.667 | |
| DuckDB 2.0.1, 2 | 1.324 | 0.122 | 1.648 | 2.685 | 0.226 | 1.006 | 0.284 | 0.644 | |
| DuckDB 2.0.1, 3 | 1.278 | 0.118 | 1.623 | 2.447 | 0.236 | 0.984 | 0.263 | 0.624 | |

Commit 03154ba adds join ordering, the choice of strategies, eager aggregation and the fused scan. The main query is 27
times faster than at the baseline, and the geometric mean 8 times. Loading did not change beyond its noise.
`semi-join-reduction.md` has the gain of each step.

## What was still slow at 03154ba

- `top_items` takes 1.5 s where DuckDB takes 0.18 s on a table that is sorted by `item_id`. It has 4 million groups, and
  costs 72 CPU ns for each sales row.
- `one_category_by_region_week` is 4 to 15% slower than DuckDB as shipped.
- Loading three replicas takes 19 to 34 s, and DuckDB loads all three tables once in 6 to 7 s.

## Commit 9cea319 against the baseline and the peers

Measured in the same way on another virtual machine of that size, with AVX2 but not AVX-512 and 512 KiB of L2 cache for each
core. Each repeat ran `baseline`, and then 9cea319 and the four peers, on the same Parquet files. All answers equalled DuckDB's.

| engine, repeat | region, week | category | margin | top items | top brands | distinct | unsold | geometric mean |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `baseline`, 1 | 9.746 | 2.151 | 11.823 | 6.490 | 0.480 | 7.164 | 0.487 | 3.090 |
| `baseline`, 2 | 8.865 | 1.848 | 10.645 | 6.686 | 0.538 | 6.852 | 0.497 | 2.990 |
| `baseline`, 3 | 9.189 | 1.951 | 10.113 | 6.702 | 0.487 | 6.511 | 0.456 | 2.908 |
| 9cea319, 1 | 0.186 | 0.054 | 0.275 | 0.359 | 0.129 | 0.148 | 0.070 | 0.145 |
| 9cea319, 2 | 0.177 | 0.050 | 0.234 | 0.310 | 0.113 | 0.142 | 0.050 | 0.126 |
| 9cea319, 3 | 0.169 | 0.049 | 0.240 | 0.331 | 0.120 | 0.129 | 0.051 | 0.127 |
| DuckDB, 1 | 1.445 | 0.130 | 1.731 | 2.874 | 0.255 | 1.154 | 0.298 | 0.700 |
| DuckDB, 2 | 1.435 | 0.131 | 1.681 | 2.844 | 0.247 | 1.056 | 0.288 | 0.680 |
| DuckDB, 3 | 1.540 | 0.139 | 1.918 | 3.267 | 0.291 | 1.266 | 0.356 | 0.780 |
| ClickHouse, 1 | 1.109 | 0.151 | 2.474 | 3.010 | 0.274 | 1.572 | 0.252 | 0.752 |
| ClickHouse, 2 | 1.177 | 0.152 | 2.445 | 3.075 | 0.277 | 1.543 | 0.225 | 0.746 |
| ClickHouse, 3 | 1.281 | 0.165 | 2.697 | 3.085 | 0.268 | 1.452 | 0.213 | 0.760 |
| DuckDB, tuned, 1 | 0.735 | 0.077 | 0.524 | 0.207 | 0.158 | 0.893 | 0.123 | 0.271 |
| DuckDB, tuned, 2 | 0.782 | 0.068 | 0.495 | 0.185 | 0.154 | 0.840 | 0.108 | 0.254 |
| DuckDB, tuned, 3 | 0.764 | 0.069 | 0.540 | 0.194 | 0.157 | 0.859 | 0.133 | 0.268 |
| ClickHouse, tuned, 1 | 0.653 | 0.163 | 1.731 | 0.815 | 0.112 | 1.886 | 0.163 | 0.471 |
| ClickHouse, tuned, 2 | 0.637 | 0.169 | 1.627 | 0.784 | 0.118 | 1.901 | 0.150 | 0.464 |
| ClickHouse, tuned, 3 | 0.500 | 0.143 | 1.558 | 0.709 | 0.105 | 1.803 | 0.141 | 0.414 |
| `baseline` / 9cea319, medians | 51.9 | 39.0 | 44.4 | 20.2 | 4.1 | 48.3 | 9.5 | 23.5 |

Loading the sales took 44.7, 32.3 and 33.8 s at the baseline, and 26.4, 25.3 and 25.6 s at 9cea319.

- The first repeat misses two targets that the others meet: its geometric mean is 1.87 times faster than the tuned DuckDB's, and
  `top_brands_last_four_weeks` 1.98 times faster than DuckDB as shipped. Both margins are smaller than the spread of the repeats.
- The tuned DuckDB wins `top_items` by 1.7 times, and the tuned ClickHouse wins `top_brands_last_four_weeks` in two repeats.
- In every repeat, the slowest of the five executions took 0.30 to 0.37 s for the distinct count and 0.16 to 0.20 s for the unsold
  items, which is two to three times the median. The cause was not investigated.

### The further queries

Commit 9cea319 and DuckDB as shipped, on a third such machine: seconds, as medians of three executions on one load for each set.
While set 2 ran, the virtual CPUs waited 322 s for the host and ran for 6,095 s, against 9 and 4,369 s for set 1. `fact_join.sql`
ran with both sets, and with set 2 it took rumordb 26% and DuckDB 37% longer.

Neither set was new to this commit. Their first runs (`merged-dictionaries.md`) had no DuckDB beside them on an idle machine. On a
busy one, DuckDB then took 3.3 and 4.1 times rumordb's CPU time at scale 0.025 on 3 nodes, and for set 2 it took 1.4, 2.4 and 1.7
times the wall time at scale 0.03. The target for a first run needs a third set.

| set 1 | rumordb | DuckDB | set 2 | rumordb | DuckDB |
|---|--:|--:|---|--:|--:|
| `discount_rate_by_format_month` | 0.084 | 0.413 | `quarterly_revenue_pivot_by_category` | 0.356 | 2.130 |
| `units_by_weekday_hour` | 0.077 | 0.180 | `weekend_sales_by_region` | 0.244 | 1.830 |
| `revenue_by_price_band_region` | 0.230 | 1.392 | `units_by_discount_amount` | 0.259 | 0.760 |
| `top_customers_by_spend` | 1.692 | 2.284 | `best_store_days` | 0.330 | 1.777 |
| `lowest_margin_stores_third_quarter` | 0.138 | 0.460 | `monthly_active_customers` | 0.704 | 0.968 |
| `revenue_above_category_mean_price` | 0.587 | 0.530 | `lapsed_valuable_customers` | 1.885 | 2.691 |
| `brand_growth_second_quarter` | 0.335 | 1.065 | `revenue_rollup_by_region_format` | 0.205 | 1.818 |
| `top_store_item_pairs` | 0.380 | 0.415 | `revenue_by_brand_size` | 1.468 | 2.023 |
| `loyalty_revenue_by_region_format` | 0.295 | 1.312 | `largest_monthly_drops_by_category_region` | 0.352 | 1.878 |
| `sales_below_cost_by_category` | 0.326 | 1.368 | `cumulative_weekly_margin_in_north` | 0.188 | 0.528 |
| `top_three_categories_per_region` | 0.237 | 1.451 | `slow_items_by_category` | 0.337 | 0.642 |
| `purchase_frequency_histogram` | 0.624 | 0.701 | `customers_by_format_count` | 1.601 | 0.981 |
| `daily_revenue_of_five_brands_on_coast` | 0.058 | 0.131 | `other_categories_of_one_brands_customers` | 0.614 | 4.253 |
| `assortment_by_format_quarter` | 0.305 | 1.328 | `most_frequent_customer_store_pairs` | 0.510 | 0.453 |
| `stores_above_peer_group` | 0.411 | 1.395 | `evening_sales_in_express_stores` | 0.208 | 0.206 |
| `largest_single_sales` | 0.147 | 0.134 | `one_customers_history` | 0.141 | 0.096 |
| `new_customers_by_month` | 0.943 | 0.802 | `promotion_candidates_by_channel` | 0.713 | 1.481 |
| `repeat_purchases_december_after_november` | 0.307 | 0.199 | `store_coverage_of_brands_in_june` | 0.719 | 0.465 |
| `price_statistics_by_quantity` | 0.224 | 0.604 | `possible_stockouts_by_region` | 0.426 | 0.276 |
| `top_category_brand_pairs_in_hypermarkets` | 0.407 | 1.085 | `revenue_by_department_month` | 0.365 | 1.093 |
| geometric mean | 0.282 | 0.646 | geometric mean | 0.441 | 0.933 |

### A third set, on its first run

A model that had seen only the schema, the generator and the first two sets wrote it. Commit c802da4, three executions after a warm-up, on an
idle machine. Every answer equalled DuckDB's. The speedup is 1.07, so the gains on sets 1 and 2 do not carry over. No query has been profiled yet.

| median (max), s | rumordb | duckdb |
| --- | --: | --: |
| margin_by_markup_band_format | 0.448 (0.642) | 1.485 (1.514) |
| units_by_last_price_digit | 0.423 (0.425) | 0.978 (0.998) |
| entry_price_revenue_by_category | 1.322 (1.353) | 0.863 (0.865) |
| sales_tax_by_region_month | 2.547 (2.574) | 2.520 (2.866) |
| largest_daily_baskets_in_summer | 0.450 (0.758) | 0.459 (0.500) |
| customer_tier_transitions | 1.100 (1.112) | 2.094 (2.142) |
| revenue_by_item_decile | 4.563 (4.860) | 2.097 (2.147) |
| median_daily_store_revenue | 0.222 (0.224) | 1.185 (1.221) |
| brand_differences_between_east_and_west | 0.282 (0.293) | 0.405 (0.411) |
| peak_store_hours | 0.728 (0.736) | 0.361 (0.376) |
| campaign_revenue_by_format | 0.249 (0.250) | 0.156 (0.174) |
| days_between_purchases_in_south | 1.172 (1.652) | 0.472 (0.488) |
| items_sold_only_at_discount | 2.591 (2.863) | 1.014 (1.040) |
| store_category_shortfall_against_peers | 1.284 (1.473) | 2.416 (2.658) |
| brands_with_most_repeat_customers | 0.789 (0.843) | 0.622 (0.638) |
| category_pairs_purchased_on_same_day | 0.421 (0.436) | 0.201 (0.259) |
| black_friday_sales_to_inactive_customers | 0.393 (0.414) | 0.229 (0.230) |
| bulk_sales_subtotals | 0.156 (0.159) | 0.307 (0.316) |
| supplier_rebates_by_brand_format | 0.283 (0.330) | 2.031 (2.168) |
| weekly_forecast_error_by_category | 1.480 (1.620) | 0.622 (0.651) |
| geometric mean | 0.687 | 0.737 |

## Commit a935aec with random customer ids

All figures above have arithmetic customer ids. These have random ones, and come from `benchmarks/record_queries.py` on one virtual
machine of the same size, without AVX-512. Each engine was loaded once, and restarted for each run with its files in the page cache.
DuckDB used `benchmarks/duckdb_compatibility.sql`, and scanned `sales` once before each run. A cell lists the runs, each as
milliseconds of the first execution / the median of the next three. No compared answer differed, and no query failed.

The host had CPU contention: in the three runs of a935aec and DuckDB, the virtual CPUs waited 261, 60 and 7 s, and ran for 4,495,
3,263 and 2,467 s. The two runs of fdb6bb5 came between them, with waits of 200 and 65 s. A third one, which included the phrasings, was
lost: DuckDB had no statement timeout, and used up that run's time in `calendar_dimension`.

| query | fdb6bb5 | a935aec | DuckDB |
|---|--:|--:|--:|
| `revenue_by_region_week` | 715/293, 478/193 | 696/174, 599/140, 454/98 | 1673/1733, 1368/1289, 1614/1563 |
| `one_category_by_region_week` | 88/87, 63/57 | 263/72, 258/70, 198/55 | 163/148, 118/117, 149/142 |
| `margin_by_category_format` | 374/330, 278/280 | 619/257, 608/279, 467/223 | 1931/2104, 1553/1604, 1858/1755 |
| `top_items` | 444/441, 373/360 | 434/487, 457/536, 316/324 | 3640/3754, 2621/2602, 2883/2949 |
| `top_brands_last_four_weeks` | 165/150, 123/117 | 187/65, 207/64, 149/46 | 330/325, 247/268, 257/258 |
| `distinct_customers_by_region` | 713/527, 623/360 | 688/466, 755/421, 620/336 | 1495/1509, 1177/1151, 1237/1278 |
| `unsold_items_by_category` | 279/161, 244/56 | 259/66, 271/55, 367/47 | 403/351, 308/289, 314/384 |
| `recent_last_week` | 143/145, 117/116 | 22/17, 17/17, 13/15 | 134/125, 127/117, 96/102 |
| `recent_one_day_by_category` | 103/107, 89/84 | 18/19, 20/18, 18/14 | 99/116, 86/92, 86/91 |
| `recent_one_store_by_week` | 96/107, 84/88 | 61/57, 70/61, 56/54 | 133/122, 114/96, 117/114 |
| `floor_without_items` | 81/85, 69/66 | 89/73, 76/82, 67/60 | 495/490, 406/375, 427/420 |
| `repeat_purchases_by_region` | 1458/1402, 1246/1158 | 1568/1399, 1625/1566, 1139/1162 | 1165/1306, 885/1007, 915/1080 |

Every repeated figure of a935aec is below both of fdb6bb5's for the main query, the margin (by 1 ms), the top brands and the three `recent_` queries.
The ranges of the others overlap. The distinct count took 0.14 s with arithmetic ids, and takes 0.34 to 0.53 s with random ones on both commits.

DuckDB ran the phrasings once, with two executions, just before the first run of a935aec (wait: 154 s). In some runs a phrasing's
repeated executions are three times slower than its first. The cause was not investigated.

| phrasing | a935aec | DuckDB |
|---|--:|--:|
| `comma_join` | 259/126, 163/114, 120/92 | 1715/1720 |
| `using_and_date_cast` | 124/120, 119/117, 99/101 | 1733/1676 |
| `metabase_left_joins` | 117/121, 113/112, 97/105 | 2312/2427 |
| `looker_coalesce_and_limit` | 141/267, 137/126, 133/288 | 2020/1933 |
| `tableau_sunday_week` | 335/117, 396/122, 111/101 | 2051/1886 |
| `power_bi_nested_selects` | 109/116, 126/124, 109/100 | 1771/1982 |
| `dbt_staged_ctes` | 113/114, 133/130, 104/96 | 2398/2252 |
| `iso_year_and_week_number` | 130/274, 107/327, 111/102 | 2605/2222 |
| `regions_pivoted_with_case` | 305/303, 307/314, 366/258 | 2586/2736 |
| `rollup_with_totals` | 120/122, 143/424, 106/106 | 2000/2084 |
| `week_over_week_change` | 387/158, 149/131, 103/100 | 1951/1979 |
| `running_total_window` | 144/139, 140/145, 115/350 | 1988/1961 |
| `dashboard_measures` | 300/461, 314/516, 288/248 | 2274/2247 |
| `correlated_scalar_lookups` | 120/115, 121/121, 106/98 | 2178/2199 |
| `daily_store_totals_first` | 113/122, 116/118, 99/329 | 2045/2026 |
| `calendar_dimension` | 559/491, 733/448, 416/361 |  |
| `outer_joins_from_stores` | 119/143, 160/361, 118/332 |  |
| `templated_dashboard_filters` | 865/245, 722/250, 595/248 |  |
| `superset_series_limit` | 255/395, 506/474, 487/237 |  |
| `local_time_zone_week` | 138/126, 122/124, 105/104 |  |

Each engine made two passes over `large_groupings_2.sql`: a935aec in its first run, and DuckDB right after the first run of fdb6bb5. The set
was new, but the planner had been tuned on `large_groupings.sql`, which has queries of the same kinds.

| first / second pass | a935aec | DuckDB |
|---|--:|--:|
| `top_customers_by_spend` | 1631/1260 | 2476/2533 |
| `visit_frequency_histogram` | 2194/1686 | 1900/2038 |
| `items_with_most_distinct_buyers` | 13532/16708 | 6989/6744 |
| `monthly_active_customers_and_items` | 2260/2121 | 3898/3821 |
| `top_items_per_category` | 426/455 | 4455/4206 |
| `customer_spend_deciles` | 1238/1511 | 2722/2571 |
| `units_per_customer_percentiles` | 2110/2791 | 2452/2251 |
| `cohort_retention` | 3083/3522 | 3523/4230 |
| `lapsed_customers_by_region` | 611/722 | 880/1031 |
| `categories_also_bought` | 2574/3101 | 8732/6872 |
| `recency_frequency_monetary_segments` | 1918/1985 | 3160/3013 |
| `abc_classification` | 965/1040 | 11195/7356 |
| `fastest_growing_items` | 603/666 | 1514/1669 |
| `slow_moving_items` | 870/992 | 1913/2055 |
| `days_between_purchases` | 2978/3094 | 1572/1283 |
| `preferred_store_format` | 3045/3235 | 2287/2131 |
| `unusually_large_quantities` | 2731/2979 | 3225/3122 |
| `customers_above_average_units` | 1082/1138 | 1613/1751 |
| `customers_in_spring_and_december_but_not_july` | 1217/1423 | 1068/1165 |
| `repeat_buyers_by_brand` | 1039/1283 | 944/1208 |

Forty star queries of seed 70108 had a geometric mean of 324 ms on their first execution, and a maximum of 2,679 ms. The run's time limit
stopped DuckDB in the seventh. The first six took 604, 546, 195, 1,016, 338 and 573 ms, and in DuckDB 1,264, 2,172, 1,820, 949, 1,068 and 1,486 ms.
At scale 0.003, on a slightly later build, the answers of all 40 and of all 20 phrasings equalled DuckDB's.

TPC-DS at scale factor 10 had one execution after a warm-up. For it and for the schema variants, `COMPACTION_IDLE_SECONDS` was 5 and 4
instead of 10. Each entry is query:a935aec/DuckDB, in milliseconds.

```text
1:76/70 2:250/88 3:21/34 4:580/436 5:131/104 6:165/117 7:66/79 8:70/72 9:253/138 10:78/77 11:286/313 12:67/50 13:141/81
14:548/398 15:81/64 16:81/45 17:104/111 18:114/135 19:77/54 20:84/60 21:125/47 22:356/310 23:1108/494 24:88/87 25:165/90
26:61/79 27:109/72 28:121/151 29:111/92 30:84/87 31:145/281 32:48/14 33:48/63 34:47/43 35:197/141 36:61/63 37:143/31
38:203/159 39:432/104 40:47/27 41:39/39 42:23/23 43:50/48 44:75/57 45:43/101 46:87/111 47:202/223 48:121/88 49:80/77 50:51/63
51:717/655 52:19/25 53:46/39 54:173/53 55:18/27 56:66/79 57:169/191 58:100/69 59:209/141 60:92/92 61:55/48 62:40/32 63:40/44
64:352/209 65:247/90 66:67/89 67:2004/995 68:47/75 69:75/118 70:60/82 71:73/108 72:309/282 73:31/37 74:1089/335 75:206/277
76:60/51 77:50/57 78:340/431 79:72/77 80:102/93 81:93/166 82:148/46 83:71/51 84:35/31 85:116/76 86:27/42 87:189/171 88:75/115
89:67/61 90:21/14 91:32/22 92:42/25 93:46/55 94:59/41 95:178/72 96:19/21 97:157/116 98:139/147 99:51/46
```
