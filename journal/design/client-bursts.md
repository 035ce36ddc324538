# A burst of clients in a large cluster

## Problem

When 1,400 clients without a token connected at once, 300 processes on 32 cores never recovered. Each node sent 2,000 to 3,000 messages a second, and `add_dormant_writers` led the profile.
Two mechanisms fed each other. Each announcement costs two messages for every node. And a node that answers late counts as unknown, so it is asked for its directory, and
lists the clients of all nodes that are late for it.

## Options

| question | option | why not |
| --- | --- | --- |
| What does a repeated directory request get? | Nothing, if a digest of the clients is unchanged | Some client is always new, and an unchanged set can hide that a dormant client has written again. |
| | Only the nodes that the requester names | It may not yet know that a node is cut off. |
| | **What has changed since a cursor** | Each entry reaches a node once from each peer. |
| How do announcements travel? | With the gossip of frontiers | A first commit would wait for two passes through the cluster, about 2 s on 300 nodes. |
| | A relay confirms for its nodes | The guarantee would depend on the relay's view of leases. |
| | **Routers pass on requests and replies unchanged** | A failed router costs one timeout. |

The rejected options were only reasoned through. The reports on mirrors still travel directly, because a node's peers rely on having its last one when it exits.

## Measurements

`rumordb-simulator client-burst` on 300 nodes, once each. The simulator has no contention for processors, so it shows the messages and not the collapse.

| routers | announcement messages of a node | longest announcement | lease messages a second |
| --- | --: | --: | --: |
| none | 2,756 | 61 ms | 159 |
| forward 20 ms after the first message | 1,570 | 181 ms | 26 |
| **the same, but requests at most every 120 ms** | 602 | 306 ms | 26 |

I had expected the first version to suffice. But a router that forwards 50 times a second has only one or two announcements each time. Lease renewals merge at once, because they start at the same wall-clock times.

The cost is the latency of a first commit that directly follows its connection: 40 ms more in a quiet cluster, and up to 250 ms more in a burst. A cluster of fewer than 48 nodes uses no routers.

On processes, 60 nodes of one thread ran once before and once after both changes, on a machine with a load average near 300. `rumordb-bench drive --seconds 12 --rows-per-second 1500 --queries-per-second 0.5`
opened its 1,400 connections. The 300 processes were not run again.

| | control messages of a node | their kB | CPU seconds of all nodes | duration of the run |
| --- | --: | --: | --: | --: |
| before | 6,966 | 1,694 | 79 | 21.5 s |
| after | 2,755 | 561 | 64 | 16.5 s |
