# Store nodes and region faults in the history checker

## The problem

One system test had one store under faults, with cuts at a proxy and no old disk under load. No test had a store beside a node's disk fault, a layout change or a network partition.

## The oracle

The other checks compare a commit id with a cut. A store's commit has no id when it is acknowledged.

| option | result |
| --- | --- |
| Read the receipts in each snapshot | Not chosen. The receipts are part of what is checked, and a sequence is reused after a restore. The load driver does use them, because its stores never restart. |
| **Each snapshot lists its sales, and times order them** | Chosen. If a sale was acknowledged before another began, a snapshot with the second must have the first. |

A repeated insert with a key counts once by the conflict rule, so it would hide a repeated entry. Each sale therefore also has a row in a table without a key.

An old disk does lose acknowledged sales. Restoring only an empty outbox would have avoided that, and also the interesting schedules. So the checker reads `pending_count` just before
the restore. The lost sales must be the last ones before it, and no more than that count.

## Planted faults

A wrapper of the binary changed the outbox of one store between a kill and the restart (3 nodes, 40 s, seed 38002). The unit tests plant 16 further histories.

| planted | findings |
| --- | --- |
| the last entry is removed | `StoreDelivery` 4 and `LocalCopies` 1, all naming that sale |
| the last entry is repeated with the next sequence and another generated key | `StoreDelivery` 8 and `LocalCopies` 2, all naming that sale |

## Region faults

A destroyed region may lose the writes of a node whose remote mirror is suspended, which an overloaded machine causes. So the fault waits until the gauge
`rumordb_remote_mirror_suspended` is 0 at all its nodes and stays so until the earlier writes are visible. No loss is then excused.

## The notices of `check_history.py`

It accepted four things that the manual does not promise: an earlier notice of the connection for a commit that had read, one from an earlier outage or an outage of another node,
a staleness notice without a region, and a time up to 2 s after the missing write. It now accepts none. Seeds 38101 and 38102 had no violation of these checks,
but only a few of their reads lacked a write of their own client. Seed 38101 showed the known false `missing_row` conflict of a computed value after a `VACUUM`.

## Runs

Each has 6 nodes and 4 or 5 stores, on 32 cores that other work kept saturated. The first has 6,000 rows/s. The others have 3,000, and their sales also increment, update and delete.

| seed | load | acknowledged sales | faults of stores | result |
| --- | --: | --: | --: | --- |
| 38001 | 170 s | 22,224 | 108 | all promises held |
| 38003 | | 13,334 | 73 | false conflicts on the receipts, in a first version of the stores' edits. A lookup failed after 13.6 s behind a saturated link, which is open |
| 38004 | | | | the workload's own fault, described below |
| 38005 | 158 s | 12,376 | | all promises held |
| 38006 | 255 s | 28,663 | | rejected sales, described below. A read without a token began 5.009 s after a saturated link had recovered, and failed, which is open |
| 38007 | 155 s | 14,889 | | the promises of the stores held. Behind a saturated link, the `DROP TABLE` of a connection with an empty token failed for a deferred commit, which is open |
| 38008 | 176 s | 18,806 | | with a `VACUUM` every 10 s, the promises of the stores held. Two queries failed only after 12 and 17 s behind a saturated link |

The first workload widened an added column from `int` to `bigint`. That copies the table, and succeeded only in seed 38004, in a pause of the writes. The column was then renamed
and dropped, so an offline store's sales were rejected, as the manual says. The workload now changes a `varchar` to `text`, which was the intention.

## A gateway that lacks DDL

In seed 38006 a store loaded an added column from its gateway during a network partition, and then lost that gateway. Several hundred of its sales were rejected with `42703`. A directed test showed the same
at a cut-off gateway that lacks the column. The sales were kept, but a network partition must refuse no write.

| option | result |
| --- | --- |
| The store sends the cut of its local copy with each connection | Not built. That cut can have unreplicated commits of a lost side, so a store that only inserts could not forward at the other. Definitions can also be newer than that cut. |
| Every rejection waits for a confirmed frontier | Not built. One node that is down would then block each store that has lost a privilege. |
| **Only a rejection for an unknown column waits for it** | Chosen. A dropped column is known, so outside a partition this case needs a copied or replaced table. |

A missed `GRANT` or `ALTER PUBLICATION` still causes a rejection. It needs the position in the catalog that the store has seen, which the protocol lacks.
