# Adding and removing nodes

## Problem

The node list and the layout were fixed by the configuration files. A cluster must grow from 3 to 300 nodes under load, without
consensus, without a row ever having fewer copies, and while any node may come back with an old disk. The
[architecture page](../../docs/internals/membership.md#layout-changes) describes the result. The options below were rejected by reasoning, and
were not built.

## Options

| question | option | why not |
| --- | --- | --- |
| Where does the layout live? | In the catalog, as an ordinary commit | A commit is routed by the layout, so a node needs the layout before it can receive one. A node with an empty disk has no catalog. |
| | **One value that spreads by gossip** (chosen) | |
| Concurrent requests | The later layout wins | One operator's request is lost after a heal. |
| | **A request only adds members or raises their roles, and every node derives the next layout** (chosen) | |
| The switch | Each node switches when it has copied its replicas | A reader of the old layout misses the writes of a writer of the new one. I6 keeps the answer right, but the query fails. |
| | **Phases that all members confirm** (chosen) | A change waits for a node that is down, until it returns or is removed as dead. |
| Growth | Thousands of partitions from the start | Each has its own vector, segments and tasks, and a cluster of 3 would pay for them. |
| | **Split every partition into equal parts** (chosen) | A node holds the rows that it keeps twice until the change ends. Partitions never merge. |

Safety does not rest on the phases. A replica is dropped only when each new owner has confirmed, for the same layout state, that it
holds the replica's whole vector. That also covers a partition that moves away and back.

## Measurements

`benchmarks/measure_resize.py`, one run with 9 million wide sales, on a busy machine with 32 cores. The minimum is the added or
removed nodes' share of the stored bytes.

| nodes | seconds | moved, MB | minimum, MB | most to one node, MB |
| --- | --: | --: | --: | --: |
| 3 to 12 | 31.5 | 1,523 | 1,414 | 169 |
| 12 to 6 | 8.4 | 1,055 | 1,022 | 176 |

We infer that growth is slower because three sources supply nine nodes, and split each segment.

## What went wrong

| finding | fix |
| --- | --- |
| A drained node became silent once any node knew of its removal, even one that had left itself | It repeats the news (5855ca1). |
| The mirrored commits of a dead node were missing without a notice | A dead node stays in the notices (5855ca1). |
| Loads and backups failed when one of their nodes left | They continue at other nodes (7498f9f). |
| A token client could not leave a draining node, because `SHOW` was refused too | It is answered (3c25571). |
| A query that had begun at a draining node failed at the switch | Finding AD in [history-checker.md](history-checker.md). |
| A single node grew, and lost its disk in `switching`. No split replica could refill its old one, so it never ended its recovery or confirmed the phase | A recovering node confirms `switching` once its new replicas are refilled. Ending the recovery instead would make it a node that is up and lags, which stops the stable frontier. By reading, the same loss in an earlier phase still blocks the change: queries then read the lost replica. |
| A node reported a drained node as `removed` while no other member had stored that. The drained node was erased, the reporting node lost its disk, and the rest waited for ever for a draining member (seed 1000201677 on 5107eef) | The leaving node sets the internal role `Drained`, which is shown as `draining`. A serving node raises it to `Removed` when another one gossips the same state. Counting the copies in memory was rejected: after a restart, `removed` would revert to `draining`. |
