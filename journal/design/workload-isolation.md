# Settings, limits and shares of roles

## Problem

All queries of a node shared one pool of threads. A short query passed through its queue about ten times, and each time waited for a
poll of a long one, which takes a millisecond or more. Even its result was encoded there. Of several long queries the three oldest ran,
so one role with three runaway joins stopped the long queries of all others. No role could have a default `statement_timeout`.

## Short queries beside long ones

| option | outcome |
| --- | --- |
| Keep one thread free while another role is active | Not built. On a node of two cores, one dashboard would halve the speed of every long query. With a role for each store, another role is always active. |
| `SCHED_IDLE` for long queries | Not built. Its weight is 1/340 of an ordinary thread's, so a steady load of writes would starve them. |
| **A second pool, with a nice value of 3 instead of 10** (chosen) | The kernel preempts within a poll, and no core is idle. It costs a second set of threads. |

Nothing is estimated. Each query starts in the pool of short queries, and each of its tasks moves at its first poll after the query has used 32 ms on the node.
A task is a boxed future, so moving it is one `spawn`. The 4 ms of admission control were too few as the bound, because an aggregation with corrections can take longer.

## Roles beside each other

Pausing the queries of the role that has used more time would leave threads idle whenever the other role's query has few tasks. So a task is only deferred while a
task of a role with a lower virtual time is in the queue, which its waker counts. In a test on one thread, a role with one task gets half of the polls beside a role with 50.

The share is part of the query's id, so it also reaches the nodes that only answer lookups. The default weights are equal and need no configuration. The default memory limit is
the whole pool, because any lower one would fail queries that work today.

## Settings and the connection limit

Each attribute of a role is a register in the catalog, as the password is. A limit for the whole cluster would need a question to every node at each login, and would refuse a till
during a network partition, so it counts for each node. Backups have format 3, because an earlier release would restore a role without its limits.

## Measurement

One run of `benchmarks/measure_dashboards.py` on a busy machine, with 3 nodes, 6e6 sales and only 120 queries in each phase: the mix had a median of 10.7 ms and a p99 of
19.7 ms alone, and 15.0 and 38.7 ms beside a runaway join that used ten cores. It has not been measured on a quiet machine or on twelve nodes.
