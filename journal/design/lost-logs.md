# Sealing a lost log

Three of these decisions were later reversed: [void DDL](../bugs/cluster/half-of-a-void-transaction.md), [final seals](../bugs/cluster/sealed-commits-of-a-dead-node.md)
and [importing only the log](../bugs/cluster/replicas-of-a-dead-node.md).

## Problem

A node that is cut off acknowledges commits alone. If its disk is destroyed after they have reached only some partitions,
the frontier names commits that the others never get. The stable frontier then stops, the replaced node never finishes
recovering, and every commit that depends on a lost one stays invisible. The random simulation reached this state.

## Options

Only the last was built; the others were rejected by reasoning.

| option | why not |
| --- | --- |
| Fill the missing partitions with empty deltas | A part of a transaction becomes visible. |
| A seal is a commit that lists void sequences, and storage removes their rows | Row flags only grow, so undoing a write needs a new kind of replay. A replica that gets the empty filler and one that gets the late rows differ forever (I2). |
| Publish the complete commits beyond the frontier, from the replicas | Their dependencies must be read back from storage batch by batch, or two origins deadlock. It saves only commits that were complete but not yet published. |
| **A seal is a frontier entry that ends the origin, and cuts are lowered to it** (chosen) | |

Storage already reads any cut, so a commit that is in no cut is invisible without any change to stored state. Its rows
may arrive whenever they like, and are listed as conflicts. The seal spreads and becomes durable with the frontier.

## Decisions

- **Only the origin's node seals, and only when all nodes have answered.** A node that is down may be the mirror. So one
  node that never returns prevents every seal, until nodes can be removed.
- **Never below a replicated commit.** If all replicas of one partition are lost, the rule "end at what every partition
  holds" would void the whole database.
- **A seal voids a suffix, so mirrored commits must not follow unmirrored ones.** After a heal, commits move to a new
  group of origins. The first version had four groups, to bound the vectors, so
  after a fourth isolation without a release a mirrored commit could be lost. The second reused a group once it was released,
  which failed if only the lost disk knew of the release. Now a long isolation costs vector entries instead.
- **DDL is completed, not voided.** A replica discards a dropped table's rows, and valid commits may have written to a
  created table. Catalog entries are idempotent, so any node that holds a void one commits it again.
- **A token with a void commit fails once.** Failing forever would be stricter, but tokens take in the dependencies of
  their origin and of their client, so a whole connection pool would fail for one lost write.

## A mirrored commit behind one with a single copy

A mirror confirmed single batches, and the group of origins changed only between batches. Three directed tests lost an acknowledged
commit that a mirror held: it was being written when an isolation ended; it followed a failed write that had been repeated during an
isolation; or the network had lost the copy of its predecessor just before an isolation. The simulator's check had exempted all three.

| option | why not |
| --- | --- |
| Send no batch of such an origin to a mirror | The check passes, and the same commits are lost. |
| Write the batch again in a new origin | A disk that is restored from between the two writes applies its increments twice. |
| Commit the mirror's void batches again after the seal | Their ids change, and their dependents become visible first. |
| Mirror the whole backlog from the log | One commit waits for the writes of hours (I1), and the backlog crosses the healed link twice. |
| Change the origins every 8 MiB during an isolation | At 20,000 wide rows/s, two vector entries a second. |
| **A mirror confirms a prefix of the origin, and gets a backlog of up to 8 MiB** (chosen) | |

The check now has no exemption, and a short isolation costs no vector entries. After a larger backlog, a batch whose local write had
started before any node answered is still acknowledged alone, which extends the isolation by one fsync.

## Costs

- A segment with void rows is never covered whole by a cut, so scans look up its commit index for good.
- Exports and `system.replicas` count void rows, because they describe the stored state.
- A log file with void commits is never released.
- A log frame that is damaged while its node runs, and has no mirror, blocks its origin until that node restarts.

## A dead node that returns

`remove-node --dead` treated the disk as destroyed. A store that was only cut off kept acknowledging sales, and when its link came back,
the members ignored it. Those sales were on an intact disk, and lost.

| option | why not |
| --- | --- |
| A member commits the rows again under new ids | The member can crash between its commit and its reply. The repetition then counts increments twice, unless all replicas keep a table of imported ids. |
| Commit void ones again on an origin derived from the sealed one | The ids are deterministic only while the seal's end is, and two seals merge to the lower end. Their sessions have also been told that the commits are lost, and may have repeated them. |
| Let the node rejoin | Roles only rise, which is what makes concurrent layout changes merge. |
| **A member mirrors the log and pushes it under the original ids** (chosen) | A sealed origin's commits become conflicts instead of rows. |

An origin is sealed only if something waits for its next commit. With one node cut off, its mirror completes the commits in flight,
so nothing does. The first version of a test cut off a node together with its mirror in the middle of a push, and removed both: some
partitions had three commits that others lacked, the origin was sealed, and all its later commits became conflicts.

Only the log is imported. A commit that the log had released was on two replicas of every partition. If both are removed as dead before
the third has caught up, their replicas are not read when they return.

## An import that never ended

A dead node returned with a `COPY` of 50,000 rows, which no member imported. The driver sends a message of 64 KiB or more as an offer,
which the receiver fetches, and a member cannot call a removed node. The simulator replaces the driver, and the cluster test had only
small commits. The batches of an import now travel in the call itself, and that test has a large commit.
