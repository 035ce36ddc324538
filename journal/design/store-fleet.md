# 1,400 stores at six gateways

## The problem

The largest run had 30 stores, and checked only a row count. Nobody knew what 1,400 cost, or whether the main query stays exact beside them.

## The benchmark

1,400 processes do not fit beside a cluster on a shared machine. So the load driver simulates most stores with the message types and the connection of the real one. Every 20 s another
5% of them go offline. A basket is recorded as a commit of the origin `store N`, and the analyst reads the receipts in the transaction of each answer. The driver's model therefore checks
every answer, and the receipts with it, without a change.

All runs have 6 nodes of 3 threads, 3 million loaded sales, 40,000 items, 60,000 rows/s, 100 price changes/s and 4 main queries a second. **The machine had 32 cores and a load average of 50 to 110 from
other work, and each row below is one run.** The latencies show only large effects.

## Stores that return together

The first runs had a p99 of 5 to 6 s, and the guess was the 1,400 updates of receipts a second. A profile put their replay at under a tenth of a node's time. The latency by time showed the cause: all slow queries were in the
first 16 s. Each simulated store had loaded its copy at a cut of its own, so the first round had a group for each, and started three queries for every one at once. That is also what happens when
the stores' network returns. Such a query takes about 10 ms of CPU time, however few rows it finds.

| build | load average | main query, first 4 s: median | whole run: median / p99 | interval between a store's changes: median / p99 |
| --- | --: | --: | --: | --: |
| all groups at once, fully optimized | 58 | 4.1 s | 0.39 / 4.6 s | 2.0 / 5.3 s |
| all groups at once, optimization level 1 | 102 | 5.8 s | 22 / 35 s | 15 / 31 s |
| the smaller groups two at a time, optimization level 1 | 68 | 0.84 s | 0.41 / 2.0 s | 1.8 / 8.9 s |

The second run had not recovered after 40 s, but it also had the highest load. A group that has waited now takes the cut of the last round, not that of its own, so it joins the
largest group with its next request. A buffer of past changes at the gateway would make a short absence free, but not one of 72 hours, and was not built.

DDL makes all stores reload at once, so pages take turns too. They have permits of their own, because one page can need a long scan. No permit is held while a store receives a response.
That limit was not measured alone.

## The comparison with direct writes

One pair of runs of the last build, after two rounds of warm-up, met load averages of 108 and 137. Direct writes reached 38,000 rows/s, with a p99 of 5.4 s. The stores reached 60,000, with 43 s; the cluster
got 3.7 cores there, and had used 5.9 for that work before. All answers were exact, and the median query used 0.05 CPU seconds in both. Neither latency says whether stores raise the p99 by more than a fifth.

On a machine without other work, a61d15bc had a p99 of 97, 110 and 94 ms with direct writes. With stores it had 71 ms, and 336 ms in a run whose virtual CPUs waited 258 s for the host, against 1 to 5 s in the others.
A third run with stores hit the time limit while it added the roles one commit at a time, so the benchmark now adds them in one transaction. The 9 s for a price change and the 12.8 ms for a sale with a decrement
came from the saturated machine: they are at most 3.9 s and 4.3 ms there. That sale takes 2.5 ms of the store's CPU time, a third of it in the kernel, and no function of the store has more than 6%.
What remains is the second commit, through the log and the threads of the one-node cluster. Applying pending edits only in memory would remove it, and was not built.

## The cost of a store

With the fully optimized build, the cluster used 4.6 and 4.8 cores with stores, and 2.9 with direct writes, which reached only 54,000 rows/s on that machine. The difference is about 1.2 ms a second and
1.5 MiB for each store, including the start described above. A store process used 0.012 to 0.018 cores.

| part of a node's CPU time | share |
| --- | --: |
| batches: decoding, validation and the commit | 15% |
| of which the two lookups of the publication for each message | 2.5% |
| of which parsing the filter again | 1.2% |
| resolving updates at the replicas, mostly receipts | 7% |
| the row differences, and encoding the changes | 4% |

No part dominates, so none was changed.
