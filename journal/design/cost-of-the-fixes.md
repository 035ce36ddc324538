# What the fixes cost

Each comparison ran two commits alternately, three times each. Each cell has the measured median and range. The bold rows were worse in all three pairs of runs.

## All fixes since release 465115b8

Commits 465115b8 and 23a35ab7 ran on 32 quiet cores of an AMD EPYC with 128 GiB, over loopback. Both had release builds, and both used the script and the driver of 23a35ab7:

```sh
cargo build --release    # in a checkout of each commit
python3 -m venv .venv && . .venv/bin/activate && pip install -r benchmarks/requirements.txt
ulimit -Sn "$(ulimit -Hn)"
python benchmarks/measure_build.py --seed 73129 --binary CHECKOUT/target/release/rumordb
```

The writes lasted 15 s, with 60,000 rows, 100 price changes and 5 main queries a second. Every run achieved at least 59,929 rows a second, and no request failed. All answers were exact: DuckDB checked those
without writes, and the driver those under writes. The repeated executions, with and without writes, use [partial aggregates](../../docs/partial-aggregates.md) and have no varying literals.

| | 465115b8 | 23a35ab7 |
| --- | --- | --- |
| 12 nodes with 6e7 sales: load, s | 6.6 (4.6 to 6.7) | 4.9 (4.4 to 5.2) |
| commit median, ms | 3.4 (3.4 to 5.2) | 3.3 (3.3 to 3.4) |
| commit p99, ms | 10.3 (9.4 to 17.4) | 9.1 (8.9 to 9.4) |
| CPU time of the nodes during the writes, s | 173 (170 to 176) | 162 (162 to 165) |
| resident memory after the writes, MiB | 7,199 (7,149 to 7,212) | 7,134 (7,019 to 7,227) |
| the same without mapped files, MiB | 5,668 (5,619 to 5,677) | 5,594 (5,481 to 5,687) |
| disk after the writes and a shutdown, MiB | 3,409 (3,364 to 3,436) | 3,422 (3,365 to 3,455) |
| main query: first execution, ms | 123 (113 to 123) | 113 (108 to 118) |
| **second execution, ms** | 182 (168 to 193) | 188 (186 to 201) |
| **repeated without writes: median of 30, ms** | 8.8 (8.3 to 8.9) | 11.9 (11.1 to 12.4) |
| under writes and price changes: median of 75, ms | 31 (30 to 34) | 29 (28 to 30) |
| their maximum, ms | 307 (224 to 414) | 46 (44 to 49) |
| a till's commit: median of 2,000, ms | 0.59 (0.57 to 0.78) | 0.71 (0.66 to 0.90) |
| its p99, ms | 1.12 (1.10 to 1.55) | 1.28 (1.28 to 1.86) |
| **one node with 1.5e7 sales: load, s** | 1.03 (0.99 to 1.07) | 1.15 (1.14 to 1.21) |
| three nodes: `UPDATE` of 474,602 rows, s | 0.32 (0.29 to 0.34) | 0.27 (0.26 to 0.27) |

- The repeated query without writes takes about 3 ms or 36% longer, and the ranges do not overlap. I did not examine why. In the comparison below, with another seed, ce749f5a already took 11.0 ms, so the cause is probably an earlier commit.
- The load of a single node takes 11% longer, and the ranges do not overlap. The comparison below has a similar difference.
- The second execution takes 3% longer, which is within the range of 465115b8.
- A till's commit takes 0.1 ms longer, which agrees with the second fsync described below. It was worse in two pairs.
- The slowest query under writes fell from 307 to 46 ms.

The host delayed the third run of 465115b8: its CPUs waited for 56 s in total, against 1 to 8 s in the other runs. That run has the highest commit latencies of 465115b8, at the nodes and at the till, so the third pair favors 23a35ab7.
There was no warm-up run. The load of 12 nodes varies too much to show a gain.

## The fixes of the collapse, the conflicts and the stores

Commits ce749f5a and 0199ec46 ran on 32 quiet cores with data of seed 90417. All answers were exact. The script used the functions of `benchmarks/local_cluster.py` and `measure_stores.py`,
and `rumordb-bench drive --scale 0.02 --seconds 12 --price-updates-per-second 100 --queries-per-second 2`.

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

## Randomized checks of the last fixes

Commit 69eec7ec ran these checks with seeds from 16180000 on, at a load average of up to 440 on 32 cores. A time limit ended one seed of `test_random_head_office.py`, and left 50 further runs unstarted.

| check | passed |
| --- | --- |
| the simulator's random faults | 94 of 94 |
| `rumordb-checker`, at 3,000 rows a second | 10 of 10 |
| `check_history.py` | 8 of 10 |
| the seeded system tests | 25 of 25 that ended |
| an upgrade from 465115b8 under load, with stores, tokens and backups | 1 of 1 |

In the two failed runs, eight reads of pools without a token failed with `58R01`. The first of each run happened while two nodes with that client's writes were unreachable. The manual allows that error, but the checker does not, and I did not change it.
Of twenty earlier runs on commit 89eae7c5, five failed: two in the same way, two with false conflicts, and one with three such errors up to 5.4 s after the links had stopped flapping. That last one is unexplained.
