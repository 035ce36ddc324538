# The remote mirror

## Problem

Both copies of an acknowledged commit were in one region until the next push, 0.2 to 1 s later. A model-run test destroyed a region under load, and lost 2 of 9,908 baskets without a conflict.
`test_destroyed_region_loses_no_acknowledged_write` and `test_destroyed_region_loses_no_acknowledged_load` fail on b7bc9374 in all three cases.

## A third copy, or another place for the second

| option | for | against |
| --- | --- | --- |
| The remote mirror replaces the near one, which becomes its fallback (not built) | Two copies and no further messages | The lookups of clients without a token reason about which nodes may be mirrors, and the failure of a writer with one node of another region would fail reads that work today. A fallback must first send the batches to a near node |
| **The remote copy is a third one** | `mirrors` and `clients` are unchanged: every acknowledged write still has its near mirror, and a remote answer proves nothing. The fallback is only to stop waiting | One more log write, and two more messages, for each batch |
| Wait for the push to the remote replicas (not built) | No further copy | A push round for each commit costs a message for each replica set, and an unpublished commit would still be void without its log |

The near copy is written during the round trip, so it adds no latency. A region of one node has only the ordinary mirror, which is remote and keeps its longer timeout: no nearer copy exists to fall back to.

## The cost of the round trip

`tests/system/run -rP measure_remote_mirror.py`: six nodes, 30 ms between regions through a TUN device, pgbench at one node. The build had `opt-level = 1`, and the
machine (32 cores) a load average near 50. The settings alternated, and each cell has the three runs.

| load | near | remote |
| --- | --- | --- |
| 200 commits/s, p50 in ms | 3.6, 3.5, 3.6 | 35.2, 37.0, 34.4 |
| the same, p99 | 23.2, 18.6, 14.0 | 48.0, 62.0, 43.9 |
| 1 connection, commits/s | 546, 481, 431 | 29, 28, 30 |
| 64 connections, commits/s | 10,422, 9,828, 7,106 | 1,562, 1,409, 1,468 |
| the same, p99 in ms | 24.7, 19.1, 21.3 | 56.9, 62.5, 157.9 |
| `INSERT` of 500,000 rows, s | 2.10, 0.53, 0.50 | 1.38, 1.25, 0.93 |

So a commit costs 31 to 33 ms more, of which 30 are the link. A store commits about four baskets a second, and does not notice. A writer with one connection does: `mirror = "near"` is for it.
A node may now have 64 unacknowledged batches instead of 16, because a fast disk writes 30 during one round trip. That change was not measured by itself.

`rumordb-simulator scaling --nodes N` gives the traffic of one node at 60,000 rows/s. The figures before are the ones recorded earlier, not new runs.

| nodes | messages/s before, after | kB/s before, after |
| --: | --- | --- |
| 12 | 1,021, 1,918 | 2,383, 3,373 |
| 99 | 255, 376 | 440, 562 |
| 300 | 122, 160 | 259, 293 |

## One timeout

A batch waits for 500 ms from its local fsync. After 125 ms the node probes two nodes of each other region, and the first to answer gets the batches, so the failure of the mirror or of its
region costs under 200 ms and no fallback. Probes are small, so a saturated link does not carry several copies at once.

A probe also passes a saturated link. If its answer ended the fallback, writers would wait for a timeout again and again. So it starts a *trial*, in which batches are sent and not awaited.

| wrong guess | how it showed | fix |
| --- | --- | --- |
| A trial can count any confirmation | With delayed batches, late replies confirmed newer batches from the mirror's frontier: 3 stalls in 60 s | A trial counts only the reply to the batch itself or to a later one |
| The timeout can start with the batch | The first commit of a new client in a cut-off region waited for its announcement and then for the mirror, over 1 s | The timeout starts with the announcement, and pings decide it |
| After an outage, a probe should precede the return | 3 of 300 seeds lost a commit of a node that had reported no suspension, probably in a fallback shorter than the sampling interval | The outage starts and ends with the report of membership. A node that sees another region as up waits for it |

## The backlog of a fallback

A seal voids everything after the first lost commit of an origin. So a remote copy is worthless while an earlier commit of its origin has none.

| option | result |
| --- | --- |
| Return only when the backlog is replicated (not built) | Writes are unprotected for the whole reconciliation, which can take many minutes, and for ever behind a deferred commit |
| Send the backlog to the mirror (not built) | It crosses the healed link twice, unpaced, and needs a size limit and so one of the other options too |
| **Replace the origins** | Protection returns at once. A heal adds vector entries as a restart of the region's nodes does |

The mirror judges the earlier commits by its own frontier. The writer's frontier may be destroyed before any other region has received it.

## Two regions

With two regions, a partition has two replicas in one of them. Their logs released a commit once those two held it, so the loss of that region lost it. A release now needs two regions.
The first version still let such a commit count as replicated, which forbids its seal: in 3 of 300 seeds the replaced region then never finished its recovery. Expiries and erasures still count it, so that they do not wait for a node that is down.

**Cost.** While the only replica of a region is down, the logs of such a cluster grow, and keep erased values. A cluster of three regions is not affected.

## Limits

- Writes that were acknowledged during a fallback are lost with their region until they are replicated. No system can both accept them behind a partition and keep them.
- A destroyed remote mirror is not refilled while the near copies exist. Until the next push, the loss of the writer's region as well loses those commits.
- With two regions of equal size, the survivor is no majority. The destroyed nodes must start on empty disks, and cannot be removed as dead.
- Each return to an unreplicated backlog opens new origins, so a link that flaps for hours adds many.

## Tests

`random_run/region_loss.rs` runs random faults, heals them, and destroys a region as soon as its nodes await remote mirrors again or after a further fault outside it. Every commit since must become stable.
`scenarios/remote_mirror.rs` counts the stalls behind a cut and on a saturated link. `cluster/test_mirrors.py` destroys processes and disks under load.
Scenarios that need a commit to lose all its logs while another region is reachable now set `mirror = "near"`.

The simulator passed the 300 seeds from 9000000100 on, and 130 seeds of its other kinds. At 2,000 rows/s and more, `rumordb-checker run` held its promises with the seeds 880301 and 880302, and
`check_history.py` found nothing with 880303. The first 300 seeds are those that found the two bugs above.
