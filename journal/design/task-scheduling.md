# Task scheduling: retry, recomputation and hedging

## Problem

A killed, paused or slow node may cost a query about a second, and never a row. Membership needs seconds to notice a
silent node, so a query cannot rely on it. And a task that runs twice need not produce the same rows: `LIMIT` without an
order, `random()` and float sums differ between attempts, and so does anything that depends on segment boundaries, which
are local to a replica. Spark lost and duplicated rows this way
([SPARK-23243](https://github.com/apache/spark/pull/22112)).

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| Pipeline all stages, and restart the query on any failure | A straggler cannot be hedged, and a 20 s query pays up to 20 s for one fault. |
| Store outputs, rerun only the lost task, and assume that attempts agree | Wrong answers: see the planted bug below. |
| The same, but roll back the consumers of stages that an analysis marks as indeterminate ([Spark's choice](https://github.com/apache/spark/pull/25620)) | The analysis must know every operator and function, and one omission is a silent wrong answer. |
| **Store outputs, and always roll back the consumers of an output that is replaced** | |

The rollback costs less than it seems. A stored output is replaced only if an unfinished consumer needs it, so the
critical path (the producer, then one consumer) is the same whether or not the finished consumers run again beside it.
It costs CPU on otherwise idle nodes. Outputs that are small enough to travel to the coordinator are never lost, and
they are all that a fused aggregate produces.

The scheduler has no retry logic as such. Each poll derives which tasks must run, starting from the last stage, and
starts or cancels attempts to match.

## Failure detection

- A query probes a node only after 150 ms of silence, so a short query sends no probe. Nodes answer on the network
  threads, on the control connection, so neither busy cores nor queued exchange data cause suspicion.
- No answer within 400 ms makes the node suspected. Its tasks and needed outputs are started elsewhere, but nothing is
  discarded until a replacement completes. A false suspicion therefore wastes only that attempt, and doubles the timeout.
- The coordinator remembers the suspicion until the node answers, so later queries do not pay again.
- A task is a straggler after 1.5 times the median of its stage, at least 300 ms more, scaled by its input bytes so that a
  hot key is not mistaken for a slow node. A hedge needs a node on which the query is idle, and a stage has a budget of
  a tenth of its tasks, at least two.

## Results in the model

Measured on virtual time by `cargo test -p rumordb-execution --lib scheduler -- --nocapture`: two scans shuffled into a
join on 12 nodes, 200 ms per task, 420 ms in all. The figure is the worst delay over fault times 10 ms apart.

| version | killed | paused | ten times slower |
| --- | --: | --: | --: |
| first: straggler margin of 400 ms | 520 ms | 910 ms | 1,220 ms |
| later stages avoid a node whose attempt was overtaken | 520 ms | 910 ms | 1,150 ms |
| and a margin of 300 ms | 520 ms | 910 ms | 960 ms |

I had assumed that a slow node costs one hedge. It cost one per stage, and the worst case remained after the first fix:
the node turns slow late enough in one stage to finish it before the hedge does.

A cluster in which every node is 20 to 25 times slower starts no hedge, and neither does a task with 27 times the input.

## Results on real processes

Measured with psycopg and signals on `rumordb cluster start --nodes 12 --regions 3` at scale 0.01, on a 32-core virtual
machine that other work kept at a load average of 90 or more. The query is `top_brands_last_four_weeks` with
`join_strategy = shuffle` and a session token, and normally takes 72 to 129 ms. Every answer equalled the one without
faults.

| fault during the query | its latency, ms | the next query's, ms |
| --- | --- | --- |
| SIGSTOP | 375, 664, 669, 692, 863 | 373, 74, 102, 141, 287 |
| running 10 ms in every 100 | 409, 620, 437, 258, 489 | 396, 499, 509, 508, 498 |
| SIGKILL of one, then a second replica of a set | 224, 177 | 210, 197 |
| SIGKILL of the third | 58R01 after 4.1 s | |

Without a token the next query took 470 to 730 ms while the node stayed paused. Such a query also asks every node for the
client's last writes, and waits for that deadline.

## What went wrong

- **The error came after 11 s** with one replica dead and two lagging: two waits of 3 s for the cut, and then 5 s counted
  from the moment that the task had no node left. The wait now counts from when each node stopped answering, and is 4 s.
  All 27 combinations of killed, paused and lagging replicas fail in under 9 s.
- **A new query's lease could expire at once.** Its timer started before the first renewal was recorded. The query
  engine's differential test found it, as an occasional 58R01 on a healthy cluster.
- **A planted bug**, keeping finished consumers when their input is replaced, is caught twice: by the lineage check of the
  1,000 seeded schedules, and by the cluster test that shuffles on `random()`, which returned 80,011 of 80,000 rows.

## A slow owner of a dimension

The main query is one stage, whose tasks send keys to every owner of `items` in their region. An owner that answered
pings was waited for, so one slow node delayed a third of all tasks, and they used up the hedge budget before its own
task did.

| option | why not |
| --- | --- |
| A budget of a third of the tasks | A whole scan is repeated for a lookup that is 1% of its traffic. |
| Hedge a lookup after a fixed time | A busy cluster would send all lookups twice, across regions. |
| Remember slow nodes across queries | A false mark doubles the next queries' time, and the first query still sets the p99. |
| **Hedge the last 5% of a task's owners once they take twice as long as the rest** (chosen) | |

A task whose first attempt wins also returns its hedge to the budget. Each lookup used to ping its owner twice every 250 ms,
which is 240,000 pings a second at 300 nodes by calculation. The interval now grows by 10 ms for each awaited owner.

These changes were measured only together, by `benchmarks/measure_node_faults.py`; [the earlier figures](earlier-figures.md#node-faults) have the run at scale
0.1. With 12 nodes on 8 cores, scale 0.02 and 15,000 rows/s, the query p99 was 559 ms without a fault, and 658, 1,001 and
881 ms with a killed, paused and slowed node. The commit p99 on that machine was 50 ms without a fault and 55 to 62 ms
with one.

## A loss in the middle of a large result

The last stage holds back 16 MiB and can run again until then. Later, a lost producer failed the query.

| option | why not |
| --- | --- |
| Spool the whole result at the coordinator | A cursor over a large table would wait for, and store, all of it. |
| Skip as many rows as were sent | Replicas store rows in different orders. |
| **Record a 128-bit hash of each sent row, and omit those rows from the next attempt** (chosen) | 20 bytes a row, only for results that stream. |

## Limits

- Without progress reports a straggler is found only by its peers. A task that normally takes 2 s loses 3 s to a slow node,
  and a stage with one task is never hedged for slowness.
- A task is a whole partition, so a replica set without one node runs two tasks on another, and the query takes up to twice
  as long.
- A result over 16 MiB fails with 58R01 after a loss if the next attempt does not reproduce the rows that were sent, or
  if their hashes exceeded an eighth of the query memory.
- The metrics omit attempts that were cancelled or whose node died.

## Failures that took longer than 10 s

History checks of 10 minutes at 60,000 rows/s on saturated 8-core machines had 8 requests that failed with 58R01 after
10.3 to 16.2 s (measured). Seven were transactions of three queries, which the checker times as a whole. Each failed 4.2
to 5.7 s after the start of a fault that began while it ran. One was a single query of 10.36 s. Reading the code found
three waits that can pass the deadline; the logs were not used to tell which of them that query met.

- A node that became unresponsive less than 1.5 s before the deadline got the full timeout of 4 or 8 s. It now gets 1.5 s,
  if that ends by 9.7 s.
- The deadline ran on the scheduler's clock, which drops the part of a step above 200 ms. That part now counts towards
  the deadline, unless the step is a pause of 1 s or more.
- The dimension cache waited 8 s for another build and 2 s for each call, whatever the deadline.

The probe interval stays: it delays detection by at most 1 s. The history checks were not repeated for this entry.

Simulator seed 1023133371 had a query that did not end. Its replica reached the holder of a log only through a proxy. The
holder dropped each demand because it expected its own push of the backlog to bring the commits, but it starts no push
while all replicas of the set are down. It now answers such a demand.
