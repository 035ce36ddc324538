# A query that waits for a build does not count as the oldest

## The problem

At a cold start with 50 main queries a second and 400 MiB a node, queries waited for about 20 s while three nodes used 1.5 cores together. Each run logged 12 to 31 timeouts of waits for dimension blocks.

A node builds large dimension blocks one query at a time, and the first query to take the lock need not be the oldest. Admission control pauses the others once they hold a quarter of the query memory,
which includes the builder. The oldest query then only waited for the lock, but counted as active for a second after each poll. Each notification of progress woke all waiters, so each older waiter could delay the builder by another second.
We read this from the code, and did not trace the pauses. The evidence is that the rule below alone removes the timeouts.

## The options

| option | outcome |
| --- | --- |
| The builder inherits the age of the oldest waiter | Not built. The lock changes hands in the order of arrival, also to a paused query, so the inheritance would have to follow it. |
| A build is never paused | Not built. It would grow beside an unrelated oldest query, whose memory the pause protects. |
| **A waiter does not count as the oldest** (chosen) | It needs two counters in the ticket, and no message. |

A query is *blocked* on a node while a task of it waits for the lock of the dimension blocks or of a view, and none is running or paused while ready. The policy skips it when it chooses the oldest query.
The query that builds the blocks is never blocked, although its other tasks wait for the same lock. Otherwise a younger query could take its memory during each call to the owners.
The idle time is unchanged, so preemption and the wait for memory treat a blocked query as before.

## Measurements

The data and load are those of `measure_main_query.py --scale 0.025 --rows-per-second 600 --shard-count 10`, but each run restarted a copy of one loaded cluster and had only the cold phase, of 10 s.
The runs alternated on a busy machine of 32 cores. The old binary was a fully optimized 2c4ddb8f. The new one was 6ea8c764 with this change, at optimization level 1. The answers were not verified in these runs.

| cluster | before: median / p99, s | after: median / p99, s |
| --- | --: | --: |
| 3 nodes of 400 MiB | 14.1 / 17.5 | 0.02 / 2.8 |
| | 16.6 / 20.9 | 1.1 / 4.7 |
| | 18.1 / 20.3 | 0.04 / 3.5 |
| 6 nodes of 300 MiB | 0.03 / 2.0 | 0.02 / 1.5 |
| | 3.4 / 7.6 | 0.02 / 1.5 |

No wait for blocks timed out after the change, and the three nodes used 4.9 to 6.0 cores.

## Open

The rule is local to a node. An owner that serves a builder's lookups does not know that its own oldest query waits for that builder on another node. If its memory is short, it can pause those lookups for up to a second
for each older query. That follows from the code. The runs on six nodes did not show it, and no larger cluster was measured.
