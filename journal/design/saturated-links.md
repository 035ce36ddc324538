# Reconciliation beside live writes on a saturated link

## Problem

After a region cut, the replicas caught up only if the link had over twice the bandwidth of the live writes. Below that, nodes exceeded their memory
limit, the replicas still differed two minutes after the writes had stopped, and the healthy regions stopped seeing each other's writes. The simulator
had shown none of this, because only bulk traffic queued for its links.

So it first got a link that all traffic shares, equally among connections, with a queue of up to 200 ms. `rumordb-simulator slow-link` then
reproduced the missing convergence and the unbounded queues. It did not reproduce the staleness between the healthy regions, whose cause is from reading.

## Causes and choices

| cause | change |
| --- | --- |
| A replica with a gap discarded each live delta, and pulled it later. | It buffers the deltas for 5 s and then declines them (`forward_buffer`). |
| Forwards queued without a bound, up to 64 MiB for each connection. | A replica whose reply is overdue gets only sequences (`forward_windows`). |
| The frontier overtook the forwards, so the replica pulled what was on its way. | It does not pull an origin whose last forward is under 1 s old and followed no gap. |
| Urgent pulls were repeated after 1 s and demands after 200 ms, each with megabytes. | The source announces a large reply, and a log repeats a reply with a backoff. |
| A pull of 2 MiB occupied its partition for a minute, also if a faster source had the rows. | Its size follows the measured speed, and a slow source is asked last. |
| A node lost its lagging mark only at the newest entry of an origin, which it never reached. | Each region reports what its lagging nodes hold (`progress`), and the retained frontiers are spread evenly in time. |
| A node that slightly trailed another refused each of its partial frontiers. | It keeps one for each region, and tries it again. |

These were built together, so the gain of each alone is unknown. The options for the first cause were only reasoned through.

| option | why not |
| --- | --- |
| Only decline | A replica then rejoins the live stream only if a pull completes between two pushes, which it never does on a busy link. |
| Only buffer | The memory grows with the duration of the reconciliation. |
| Buffer on disk | Live deltas are larger than pulled segments, and would need a second log. |
| **Buffer, decline when that takes long, and accept again when the buffer is applied** | |

For the lagging marks, a second frontier for each region in the gossip would have doubled every gossip message during a reconciliation. A vector from each
node to all others is 900 kB a round for each of 300 nodes. The meet of a region's vectors is one message for each node and region.

## A wrong guess: the data was the only problem

With those changes, 3,000 rows/s reconciled in time, and so did the processes. At 1,500 rows/s and a link of 180 kB/s the simulation still collapsed: the
queue reached 25 MB, and the replicas converged 239 s after the last write. Messages about clients without a token had grown from 4 to 81 kB/s, and gossip from 10 to 84 kB/s.

A reply to an announcement counted only for the newest round. So a node whose round trip exceeded the interval of the rounds was never informed, and got
the list of all clients with each round and each retry. Rounds are now numbered, a late reply confirms its own round, and retries back off to 16 times their
interval. The same run then caught up in 56 s, against 53 s for the spare bandwidth. A fault of the simulator was fixed in the same step: its pull requests had
waited behind large replies, which use another connection.

## Results

Simulated with 6 nodes and 3,000 rows/s, once each. The bandwidth is a multiple of the live traffic, and no node is configured with it.

| bandwidth | mirror | fault | expected catch-up | catch-up | longest queue | convergence after the last write |
| --: | --- | --- | --: | --: | --: | --: |
| 3 | remote | cut of 45 s | 11 s | 13 s, now 10 s | 6.2 MB, now 3.3 MB | 0.3 s, now 0.2 s |
| 1.3 | remote | cut of 45 s | 71 s | over 300 s, now 31 s | 240 MB, now 3.2 MB | 696 s, now 0.2 s |
| 1.6 | near | cut of 45 s | 70 s | over 290 s, now 65 s | not recorded, now 3.2 MB | over 3,600 s, now 0.2 s |
| 0.9 | near | overload of 90 s | | | 25 MB, now 0.9 MB | 124 s, now 13 s |
| 0.5 | remote | overload of 90 s | | | 84 MB, now 0.8 MB | 229 s, now 10 s |

The earlier figures are from before the simulator's fault was fixed, which may have made them worse.

A cut of 24 hours at 10 rows/s cleared in 159 s over a link of 331 kB/s, against an expected 297 s. `region-cut --minutes 1440`, which also restarts two
nodes each minute, had not ended after 40 minutes of CPU time, for [another reason](../bugs/cluster/restarts-during-a-long-cut.md).

With the remote mirror, a backlog can clear sooner than expected, because a saturated link suspends the remote copies.

## Little spare bandwidth

With 1.2 times the live traffic of 120 kB/s and near mirrors, the replicas never caught up. I had blamed 10 kB/s of gossip. A trace of the link by kind of message showed that the
backlog itself cleared nearly in time, and two other causes.

- **The last gap never closed.** Its pull delayed the forwards by over 1.8 s, so their sender withheld some, which left a new gap. Such small pulls and forwards without a prefix cost about a tenth more than
  live deltas, which was half of the spare bandwidth. The replicas stayed 2 to 5 s behind.
- **A long queue could become a collapse.** Late nodes counted as unknown, and each of their directory replies listed all clients again, at 20 to 30 kB/s. Replaced origins tripled the gossip to 50 kB/s. The backlog then grew.

The runs below have a cut of 15 s, for an expected catch-up of 66 s, and end after 273 s. The first three columns are the time after which a forward is overdue, the time for which deltas count as
on their way, and the time for which they are buffered. The fourth says whether buffered deltas also make later ones count as on their way.

| overdue | delivery | buffering | after a gap too | other changes | catch-up, by seed |
| --: | --: | --: | --- | --- | --- |
| 1.8 s | 1 s | 5 s | no | | never |
| 1.8 s | 1 or 3 s | 5 s | yes | | never |
| 4.8 s | 3 s | 5 s | no; yes | | never; never, with a collapse |
| 4.8 s | 1 s | 10 s | no | | 144 s, never |
| 4.8 s | 1 s | 10 s | yes | | 92, 110 s |
| 7.2 s | 3 s | 15 s | yes | | 81 s, never |
| 4.8 s | 3 s | 10 s | yes | | 106, 81, 114 s |
| **4.8 s** | **3 s** | **10 s** | **yes** | **directory cursors, and gossip twice a second on a slow link** | 62, 171, 56, 56, 56, 61 s |

The cursors and the slower gossip were measured only together. The longer limits alone moved the failure between seeds, because they also lengthen the queue that starts the collapse. They cost 0.3 to 0.4 MB more queue on an overloaded link.

## What remains

- The run of 171 s had cleared most of its backlog in time, and then stayed several seconds behind. Keeping the compression prefixes of a lagging replica might give it the bandwidth to close the last gap.
- If two regions lack the same rows, both can pull them from the third at the same time. That is the fastest way with a link for each pair of regions, and
  takes twice the bandwidth of a shared uplink.
- The window of a pull still follows the configured speed, so a much slower link has a full queue while it reconciles.
