# What the correctness fixes cost the main workload

Commits 629d09a and f4e6b68 ran alternately, three times each, on an otherwise idle AMD EPYC with 32 cores. The cluster had 6 nodes in
3 regions with 4 GiB each, and 30 million sales. All figures are measured, and all 240 answers were exact.

```sh
rumordb-bench drive --cluster cluster.json --scale 0.01 --seconds 20 --queries-per-second 2 --price-updates-per-second 100
```

| at 60,000 rows/s | 629d09a | f4e6b68 |
| --- | --- | --- |
| main query, median, ms | 52.2, 48.3, 53.3 | 50.8, 49.7, 49.4 |
| main query, maximum, ms | 246, 236, 247 | 270, 256, 263 |
| commit, median, ms | 2.94, 2.77, 3.06 | 2.97, 2.80, 2.94 |
| commit, p99, ms | 10.6, 10.9, 12.9 | 16.7, 12.6, 18.5 |
| commit, maximum, ms | 48, 39, 63 | 88, 113, 78 |
| `rumordb load` of the sales, s | 2.5, 1.9, 1.9 | 2.1, 2.0, 2.1 |

The medians are unchanged, and the tail of the commits is longer. One candidate is that a client's first commit now waits for all nodes.
No fix was timed alone. The `bug-*.md` files have the costs outside this workload.

## Commit c11e30b

The same comparison, on a machine with 32 cores that ran other tests at the same time. All 240 answers were exact.

| at 60,000 rows/s | 629d09a | c11e30b |
| --- | --- | --- |
| main query, median, ms | 57.0, 47.0, 52.3 | 46.5, 49.7, 44.9 |
| main query, maximum, ms | 276, 191, 191 | 208, 156, 331 |
| commit, median, ms | 6.48, 3.27, 4.82 | 5.27, 4.43, 3.75 |
| commit, p99, ms | 41.8, 14.9, 20.7 | 23.3, 25.8, 40.9 |
| commit, maximum, ms | 233, 55, 77 | 91, 161, 261 |
| `rumordb load` of the sales, s | 3.1, 2.3, 2.3 | 2.6, 2.3, 2.4 |

All ranges overlap. The other tests make these runs too noisy to show a change of less than about 30% in the commit times.

## Commit 463e4c85

The same comparison, on an otherwise idle machine with 32 cores. All 240 answers were exact, and all ranges overlap, except that of the longest commit.

| at 60,000 rows/s | 629d09a | 463e4c85 |
| --- | --- | --- |
| main query, median, ms | 36.7, 34.2, 34.1 | 36.2, 43.8, 34.6 |
| main query, maximum, ms | 138, 192, 168 | 190, 169, 167 |
| commit, median, ms | 2.92, 2.48, 2.51 | 2.70, 4.21, 2.56 |
| commit, p99, ms | 14.6, 16.1, 14.8 | 16.7, 18.0, 10.2 |
| commit, maximum, ms | 136, 101, 81 | 78, 44, 38 |

## Commit cea477ef

The same comparison after the last fix, on an otherwise idle machine with 32 cores. All 240 answers were exact, and all ranges overlap.

| at 60,000 rows/s | 629d09a | cea477ef |
| --- | --- | --- |
| main query, median, ms | 25.6, 28.8, 25.2 | 29.3, 27.9, 25.4 |
| main query, maximum, ms | 145, 159, 121 | 141, 141, 117 |
| commit, median, ms | 1.89, 2.09, 1.86 | 2.11, 1.86, 1.71 |
| commit, p99, ms | 15.0, 11.6, 8.8 | 9.5, 9.4, 5.8 |
| commit, maximum, ms | 94, 70, 98 | 55, 96, 33 |

## Commit 44e9eeec, against release 0.2.0

This commit has the recycle bin, the confirmed frontier, the new expiry and erasure rules, the cluster clock and the remote mirror. It and b7bc9374 ran
alternately, three times each, on an otherwise idle AMD EPYC with 32 cores, with the same cluster and new data. All figures are measured, and all 720 answers were exact.

```sh
rumordb-bench drive --cluster cluster.json --scale 0.01 --seed 4711 --seconds 30 --queries-per-second 4 --price-updates-per-second 100
```

| at 60,000 rows/s | b7bc9374 | 44e9eeec |
| --- | --- | --- |
| main query, median, ms | 47.6, 48.0, 44.3 | 47.8, 46.2, 45.2 |
| main query, p99 of 120, ms | 136, 110, 119 | 117, 127, 119 |
| main query, maximum, ms | 230, 240, 235 | 227, 254, 222 |
| commit, median, ms | 2.73, 2.95, 2.54 | 2.94, 3.07, 3.00 |
| commit, p99, ms | 8.4, 10.0, 9.0 | 9.2, 9.2, 9.5 |
| commit, maximum, ms | 34, 31, 61 | 72, 43, 43 |
| `rumordb load` of the sales, s | 2.2, 1.9, 1.8 | 2.2, 2.1, 2.0 |
| CPU time of the whole run, with generation, load and clients, s | 406, 395, 373 | 448, 443, 431 |

The query is unchanged. The CPU time rose by 12%, although that of a query did not. The likely cause is the third copy of each commit, but no fix was timed alone.
Loopback hides the main cost of that copy, a round trip between regions for each commit: [its journal](remote-mirror.md) has that figure.
