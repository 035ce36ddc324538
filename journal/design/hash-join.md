# The hash join, key filters and the plain scan

## Problem

TPC-H with plain primary keys stores `lineitem` apart from `orders`, so most joins move rows. At scale factor 5 on 12
local nodes, the 22 queries took 2.84 times DuckDB's CPU time (geometric mean), and Q4 ten times. DataFusion's hash join
also neither spills nor yields (`overload.md`).

Unless a figure says otherwise, it is the CPU time of all node processes, the least of two to five runs, on a 32-core
x86-64 virtual machine at a load average of 25 to 120. Runs differ by about 15%, and the versions did not alternate.

## Design

**The join.** Plans still hold DataFusion's operators, and each attempt replaces them. So the optimizer, the codec and
the differential tests stay as they were. The table chains 64-bit fingerprints and is probed in rounds without branches.

**Keys across stages.** Options:

| option | result |
| --- | --- |
| Evaluate the selective input twice, and broadcast its distinct keys into a semi join | The first design. It doubled that input's stages, built a hash table of all keys on every node, and trusted the estimate. |
| Evaluate the keys during planning, as a constant of the plan | Not built: the coordinator would send all keys to every task. |
| Plan again after each stage | Not built: the scheduler takes a whole graph. |
| **Store the keys as further shares of the input's exchange** (chosen) | The stages that read them wait, and run again if the producer does. |

The producers send nothing once they pass the break-even count, so the planner can try a filter on a poor estimate. Q18
expects 1.7 million keys and gets 301. Sorted differences take 1.6 to 2.6 bytes for each key and receiver. Every node
receives all keys, so at 300 nodes the cost model, which also counts messages, uses them only where they are few.

**The scan** keeps a list of row indices, tests a one-column filter on the dictionary, and orders the filters that cannot
fail by the fraction that they kept.

## Gains

| change | query: before, after (CPU seconds) |
| --- | --- |
| the scan, with the join and its local filter | Q12 2.02, 0.58; Q14 1.49, 0.51 |
| keys across stages, with those two | Q3 2.20, 0.80; Q7 2.49, 1.04; Q21 5.88, 1.80 (116 to 39 MB) |
| no distinct combiner where a key rarely repeats within a partition, with those three | Q4 5.65, 0.63; Q22 1.06, 0.52 |
| fused lookups judged by the rows that earlier lookups leave | Q9 8.10, 3.00; Q8 1.37, 0.73 |
| a filter for each selective column of a composite key | Q5 2.19, 0.81 (69 to 17 MB) |
| row widths in the join order | Q10 2.28, 1.19 (65 to 15 MB) |
| no fused lookup on a key with under 8 rows per value | Q2 1.18, 0.28; Q16 2.63, 0.69; Q20 2.12, 0.55 |
| summarized groups computed once | Q15 0.64, 0.41 |
| the join with `stores` after the left join | `fact_join.sql` at scale 0.02: 5.65, 4.43 to 5.78, which is within the noise |

The scan, the join and the key filters were first measured together. These were not measured apart: routing in vectors,
sorting one column at a time, packing multiples without division, the order of filters, comparing composite keys in a loop of
loads, adding days without the calendar, and encoding a result on several threads.

## On a quiet machine

Commit `1baf05d`, scale factor 10, 12 nodes on 32 cores: milliseconds, as the median of five runs in which the engines alternate.
The geometric means are 101.8 and 92.3. The code before this work was not timed on that machine.

| query | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| rumordb | 105 | 45 | 104 | 76 | 98 | 48 | 99 | 89 | 286 | 136 | 58 |
| DuckDB | 62 | 57 | 110 | 99 | 118 | 23 | 88 | 119 | 231 | 205 | 44 |

| query | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | 20 | 21 | 22 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| rumordb | 63 | 224 | 57 | 56 | 120 | 119 | 358 | 89 | 119 | 231 | 77 |
| DuckDB | 79 | 196 | 71 | 43 | 122 | 68 | 210 | 59 | 86 | 211 | 89 |

The other figures of that section of `docs/performance.md` are from the same commit. A time limit of 280 s ended
`measure_queries.py` after the first of its three large results. These changes came later, and were not timed on a quiet
machine: the join with `stores` after the left join, the build side after NULL keys are dropped, packing without division,
adding days without the calendar, and the queue interval in `overload.md`.

Commit `9cea319` ran three times in the same way, on two other machines of that size. The geometric means were 83.6, 82.6 and
86.2 ms, against DuckDB's 83.1, 80.6 and 83.5. DuckDB was faster there too, so the gain is that of the ratio, from 1.10 to 1.03.
The slowest run:

| query | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| rumordb | 72 | 44 | 101 | 73 | 85 | 28 | 90 | 64 | 256 | 142 | 50 |
| DuckDB | 58 | 60 | 108 | 90 | 101 | 18 | 76 | 104 | 235 | 215 | 36 |

| query | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | 20 | 21 | 22 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| rumordb | 57 | 221 | 53 | 42 | 119 | 69 | 345 | 64 | 101 | 191 | 69 |
| DuckDB | 76 | 187 | 70 | 38 | 106 | 64 | 178 | 48 | 76 | 162 | 79 |

## One shuffle for a self-join

A join of a table with itself scanned and shipped the same rows twice. Since commit `839a168`, one stage routes the columns of
both inputs, and the join reads that exchange twice. Its own gain was not measured. At scale 0.1, `fact_join.sql` took 2.06 s at
`1baf05d`, against DuckDB's 1.05 s. At `9cea319`, on another machine, it took 1.415, 1.126 and 1.094 s on three loads, against
1.324, 0.968 and 1.099 s. The host had CPU contention during the first.

## What did not help

- No fused scans at all: 1.40 times DuckDB against 1.57, but Q1 took 3.24 s instead of 0.92 and Q15 1.30 instead of 0.76.
  The rule on rows per value keeps the better of each.
- Keeping freed allocations over 32 MiB mapped: 5.65 and 5.71 s for `fact_join.sql`.
- A wrapper around the aggregate hid it from the key filter, and Q20 silently shipped 23 MB instead of 1.
- Checked decimal arithmetic was a suspect, and is not among the 90 most frequent symbols of the profile.

## Roofline

Q18 shuffles 30 million rows of two columns at 35 ns each and aggregates them at 50 ns. Its 3.3 bytes per row cost about
4 ns in TLS, and one pass each to hash, scatter, pack and unpack about 5 ns (computed). The shuffle is so about four times
its bound: it copies each column four times, a decimal as 16 bytes. In the short queries, copying pages from the
kernel and checking them takes 10%, waking threads 9%, and cache misses in the allocator 6%; no operator exceeds 3%.

`fact_join.sql` moves 120 million rows at scale 0.1, which DuckDB does not move at all. Scanning and routing them is
half of its CPU time.

## Open

- Routing straight from the stored integers would save most copies.
- One thread builds a shared hash table or a key set, and one thread joins the parts of a spilled shared build side.
- Rows with a NULL key that an outer join preserves are encoded although they stay on their node.
