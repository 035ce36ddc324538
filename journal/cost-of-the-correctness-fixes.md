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
