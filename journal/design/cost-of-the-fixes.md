# What the fixes of the collapse, the conflicts and the stores cost

Commits ce749f5a and 0199ec46 ran alternately, three times each, on 32 quiet cores with data of seed 90417. All answers were exact. The script used the functions of `benchmarks/local_cluster.py` and `measure_stores.py`,
and `rumordb-bench drive --scale 0.02 --seconds 12 --price-updates-per-second 100 --queries-per-second 2`. Each cell has the median and the range. The bold rows were worse in all three pairs of runs.

| | ce749f5a | 0199ec46 |
| --- | --- | --- |
| 12 nodes with 6e7 sales: load, s | 5.2 (4.4 to 5.6) | 4.7 (4.4 to 5.2) |
| commit median, ms | 3.4 (3.2 to 4.7) | 3.3 (3.2 to 3.5) |
| commit p99, ms | 10.5 (9.1 to 14.6) | 9.4 (9.4 to 10.6) |
| **resident memory after the writes, MiB** | 7,409 (7,356 to 7,566) | 7,711 (7,527 to 7,811) |
| disk after the writes, MiB | 3,466 (3,452 to 3,526) | 3,485 (3,361 to 3,513) |
| main query: first execution, ms | 108 (105 to 113) | 112 (111 to 114) |
| second execution, ms | 194 (183 to 202) | 200 (191 to 202) |
| repeated without writes, ms | 11.0 (9.9 to 11.8) | 11.1 (10.9 to 11.2) |
| under writes: median, ms | 32 (31 to 39) | 33 (32 to 35) |
| **a till's commit: median, ms** | 0.56 (0.53 to 0.64) | 0.71 (0.67 to 0.78) |
| **its p99, ms** | 1.06 (0.99 to 1.18) | 1.20 (1.19 to 1.70) |
| **one node with 1.5e7 sales: load, s** | 0.85 (0.74 to 0.94) | 0.92 (0.90 to 1.05) |
| three nodes: `UPDATE` of 497,777 rows, s | 0.27 (0.24 to 0.30) | 0.31 (0.27 to 0.32) |

A till's commit has a second fsync, which took 0.2 ms here and takes longer on a store's disk. A single node writes its storage log twice. I did not examine why the memory grew.
The host delayed the third run of ce749f5a, which widens its ranges.
