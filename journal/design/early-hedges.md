# Repeating a late task within a round trip

## Problem

On 30 machines, nine in ten tasks of the repeated main query ended within 55 ms, and the query took 372 to 387 ms. The scheduler's rules give that figure. A stage of at most 32 tasks has no relay, so nothing reports a straggler.
It was hedged 300 ms after the median of 36 ms, and the hedge took another 36 ms. The scheduler's model shows the same wait. Why the first attempts of those three runs were late is unknown.

With relays, the grace period was 80 ms. A hedge then also waited until its node had no query with over 4 ms of CPU time, for up to 5 s. And each query found a slow node anew.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| The relay hedges its members | The standby is in another region. That round trip equals the coordinator's, and the relay would decide which attempt counts. |
| Run each task on two replicas | It doubles the load. |
| Avoid a slow node for all queries | [That failed before](shared-scans.md): a long scan on the standby costs more than the wait, and the standby may be cold. |
| **Hedge short scans early on a credit, and avoid a node for the one fragment in which hedges keep winning** | A hedge that has won shows that the standby is ready for that fragment. |

[The manual](../../docs/internals/queries.md#many-nodes-and-slow-nodes) has the rules. A coordinator earns one hedge for eleven tasks, so the extra load stays under a tenth after a burst of 64.

## Results

In the model, a scan of 30 tasks of 20 ms with one paused node ends within 150 ms, instead of after more than 300 ms (`straggler_of_a_short_stage_is_hedged_early_while_the_node_has_credit`).

The following runs also had [delegates](delegated-scans.md). Five connections sent main queries without a pause and without writes to 36 local nodes, with 30 ms between regions. Each row is 3 s, about 155 queries, on a busy 32-core machine.

| one node | median, ms | p99, ms | hedges |
| --- | --: | --: | --: |
| healthy | 86 | 133 | 0 |
| paused, the first 3 s | 88 | 174 | 6 |
| paused, the next 3 s | 88 | 108 | 0 |
| running a tenth of the time, three periods | 86 to 90 | 116 to 136 | 2, 1, 0 |

I have no measurement of the hedges alone on processes. The one run of that build met a load average of 86 to 135 and a full disk.

## What went wrong

- The first version also hedged stages that read exchanges early. Such a hedge ships its input again and moves it to a node that has its own, so I limited the rule to scans.
- When the task of an avoided node chose its replica first, the balancing then moved that replica's own task too. The displaced task now chooses last. The task of a node that is down can still displace another.

## What stands in the way

A hedge helps only if its standby has current partial aggregates. On 30 full machines, commit f2d3f30a had a median of 5.9 s beside a paused machine, which no timer explains. The local nodes have too few rows to show that.
Queries whose filters differ have different fragments, so they get the early hedge but not the avoidance.
