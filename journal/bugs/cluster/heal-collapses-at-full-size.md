# The heal of a region cut collapses 300 full nodes

**Open.** It was found in [the fourth and sixth runs on 300 machines](../../design/where-the-time-goes.md), the latter after [the earlier fixes](collapse-under-writes.md#the-second-collapse-after-a-heal).

## How it shows

With 5e10 sales, 60,000 rows and three joins a second, a region was cut off for 45 s. About 15 s after the heal, the replication lag had fallen from 62 to 20 s. The histories then stopped answering, and each node's query traffic rose
from 0.4 to 10 MB/s and its control traffic from 0.1 to 2 MB/s. From then on the lag grew by a second each second, 274 of 300 joins timed out or failed with `58R01`, and over a quarter of the later writes were still unanswered two minutes after the run.

That traffic continued for the seven minutes after the last client had gone, and the unreplicated commits of one node fell only from 2,046 to 110. The `transfer` threads, which answer the requests for the rows of dimensions,
had 60% of that node's CPU time, led by `VersionVector::covers`. The `network` threads had 34%, led by the rounds of deferred commits and the serialization of frontiers.

## Cause, as far as it is known

Two loads each grow with the number of origins in a cut, and the machines have no idle time for either.

- Background work asks the owners of the dimensions for its own cut once the histories fail: the refresh, and the maintenance of partial aggregates.
- The publication sends whole frontiers. The drivers of the three regions use the same 467 roles, and I did not test whether separate roles, which would defer fewer commits, avoid the collapse.

## What was tried

Both attempts ran on the collapsed cluster, after a crash of all nodes, with the front-end crates unoptimized. Neither got a heal of its own, so neither is disproved for a healthy cluster.

| attempt | result |
| --- | --- |
| The refresh pauses for up to 20 s after slow rounds. | The query traffic stayed at 10 MB/s, so the refresh is not its only source. It ended about 200 s after the restart, and the lag 40 s later. |
| The refresh and the maintenance wait while cuts are stale and the nodes are up (96fb0029, in nearly that form). | Without clients, the query traffic fell to almost nothing, which confirms its source. But the control traffic stayed at 2.5 to 3 MB/s, and the lag had not ended after 100 s. When the clients then started, no region's median join succeeded, even before the cut. |

I reverted the second, because it showed no recovery and would age the partial aggregates behind every slow link. My guess that the background work alone sustains the collapse was not confirmed.

## What is left to try

- Retire the origins of deferred commits, or send frontiers and cuts as differences, so that a message does not grow with them.
- Give the publication priority over the `transfer` threads, and run 96fb0029 through a heal from a healthy state.

**Test.** There is none. Thirty machines, 39 local nodes and 300 machines with an eighth of the sales do not collapse.
