# Cuts, notices and timeouts at the start and the end of an outage

## Problem

The [history checker](history-checker.md) left three findings about the first or last second of a fault (N, O and P), and
a node with an empty disk refused writes. None was a wrong answer. Unless a figure is given, an option was rejected by
reasoning.

## A cut that only the other side holds

When a link fails in one direction, the far side times out, lists the near side's replicas as lagging, and publishes. That
frontier still arrives. It looks readable until membership reports the far side as down, 3.5 s later.

| option | why not |
| --- | --- |
| Run a failed query again at an older cut | A key lookup can succeed at the bad cut first. The session must then never go back. |
| Hold back every frontier with a new lagging node for 4 s | One paused node would make the whole cluster 4 s stale. |
| Hold back a frontier in which this node lags | The node may have received the pushes while its neighbor has not. |
| Probe the holders of each replica set for each frontier | 1,500 probes a second at two nodes, for one slow node of 300. |
| Probe the node that reported a new lag, once (the first version) | It assumes two sides. With a bridge node that reached both, the checker saw 6 failed lookups in 5 faults. |
| **Ping the peers of a replica once when it begins to lag** (chosen) | |

Reading the session code showed a worse form of the fault. The cut entered the token before the query had produced a row,
so one failed query made all later ones of that session fail until the heal. It now enters with the first batch.

## No notice after a node's own outage

Notices name the nodes that were seen to go down. A node that was stopped or paused itself has seen nobody go down. It now
treats up to 32 others as having returned, and asks for their last commits. Asking all would open 90,000 connections when
300 nodes restart. A resumed process can run a query before its state machine, so a view also expires after 4 s.

A node with an empty disk has no checkpoint, and so did not count as restarted. It could be ready within 0.5 s, 3 s before it
detected an outage that had begun earlier. It now asks the sample when it starts to recover. Asking at every first boot would give
each new cluster a notice.

Two more gaps failed 9 of 10,000 seeds. A node that waits a second for an unreachable peer is refilled meanwhile, so its recovery
began and ended in one step, and the code that watched the state `recovering` never saw it (8 seeds). And a returning node reported
only its own commits, not those that it mirrors for a node which has lost its disk (seed 205337).

## A cut that falls back

The record of finding Z shows two answers of one node, 86 ms apart: the first had the 15 s old write, and the second did not. The
readable frontier can decrease, and the writer had left the notice when its commit first became readable. The fallback had no notice
of its own, because an omission counts only 2 s after the node has *learned* of the commit. A node now remembers what has been
readable, and names the writers of anything that no longer is. The directed test also showed that the notice's time jumped to the
writer's last commit at the heal; it now stays at the start of the stall. The random runs check notices after every step, with a
limit of 10 s. Without the fix, 1 of 300 seeds failed that check.

That memory was lost at a restart, and a restarted node falls back at once, because no peer of a lagging replica has answered its ping
yet. It now presumes that its newest stored frontier has been readable.

## No gossip behind a bridge

A node that reaches only a few others sees all as up, because those relay the heartbeats. If none of the few has it as a finger, it
gets no frontier, and has no reason for a notice. The exchange with a random node did not help: it pushed, and only an idle node replied.

| option | why not |
| --- | --- |
| A busy node also replies if the sender lacks old entries | The cut-off node must first pick one of the few, with one attempt in 4 s. |
| An unanswered pull of membership starts the probes of that link | It gives a notice for the nodes whose links have failed, and still no frontier. |
| Ask every node for its last commits in turn, four a second | 8 more messages a second when idle, and all 90,000 connections of 300 nodes within 75 s. |
| Push and pull every 2 s (the first version) | 1.5 messages a second, which broke the tested limit of one for an idle node. |
| **Pull every 4 s, or 2 s while the frontier changes; after an unanswered pull, push and pull at 32 nodes, 150 ms apart** (chosen) | A large side with few links to the rest can pick its own nodes several times in a row. |

## Tasks that cannot reach each other

In a partial partition the coordinator reached a replica of every partition, but one task's replicas were all on one side and its
owners of `lines` on the other (finding AE).

| option | why not |
| --- | --- |
| Exempt it in the guarantees | The client's node reaches all data. |
| Forward every failed call through the coordinator | When one of 300 nodes dies, 100 lookups of 170 kB would go to the coordinator in vain (computed). |
| **Forward a failed fetch, and a lookup only once no replica has answered** (chosen) | All such traffic passes one node. |

## DDL that a side cannot read

Deltas are pushed before their dependencies are published. So the DDL of a token from the far side enters the catalogs of the near
side, and a read of that table joined its creation into the token (finding X). The reverse fault: a token's `TRUNCATE` was unknown
at a cut-off node, so the session's next `INSERT` went to the old generation, and the session never saw its acknowledged row.

| option | why not |
| --- | --- |
| All statements use the catalog at the readable cut | While that cut lags, a load after a `TRUNCATE` would become conflicts. |
| **A read starts again on the catalog at its cut, if the cut lacks DDL on its names** (chosen) | |
| Refuse a write whose token the local replicas do not cover | It refuses every roaming till during a partition. |
| Storage moves a row to the generation that its dependencies select | A row would change tables when a late commit arrives. |
| Merge a token's DDL into the node's catalog | Every writer there would depend on the far side. |
| **The token carries the DDL that some node may lack, for its session only** (chosen) | |

A replica also discarded a dropped generation 60 s after it had received the `DROP`, which would have ended the reads of that side.
The 60 s now start when the `DROP` is stable.

## Waits that add up

A statement can wait for its node to be ready, for the client's other writes, for the catalog, and for each replica.

| option | why not |
| --- | --- |
| One timeout for the statement | It would end healthy long queries. |
| After 7 s, ask every partition whether it can be read | A loaded cluster answers late, and a query may not need every partition. |
| **One deadline of 8.5 s that shortens each wait which starts before it** (chosen) | A fault late in a long query gets the ordinary timeouts, counted from then. |

The fused join had the longest chain, by reading: 3 s at each of three owners, and all of that again in the task's next
attempt. The third owner is now asked after 3.3 s, and the deadline travels with each task and lookup.

Two shortcuts avoided sending the deadline, and both were wrong. A replica that had refused a cut refused it again after
0.3 s: on saturated machines the checker then saw scans fail after 3.7 s. And a statement with under 6 s left started
each task on all three replicas, which tripled the work after any subquery that took 2.5 s.

## Writes at an empty node

A replica is refilled oldest commit first, so a table that was created late arrives late. Waiting would hold writes for up
to the whole refill. The node instead fetches the catalog entries of any ready peer when a name is unknown, and keeps them
in memory only: a write depends on the commit that created its table, whether or not this node stores that yet.
