# Replication filled a disk, which then no statement could free

## Symptom

Found by an independent, model-run review of the code, and shown on a cluster. Inserts at another node left 0 bytes on a disk of
64 MiB. After `DROP TABLE`, `TRUNCATE` or a restart, its node still refused writes. A single node acknowledged a commit that its replica had no room
for, and its client could then neither read nor drop the table.

## Cause

Only local commits respected the reserve, whatever their size. The replica could neither apply the `DROP`, which followed rows that did not fit, nor
write the checkpoint that frees files.

## Fix

| writer | leaves free |
| --- | --- |
| a local commit, counted once for the log and once for the replicas, with the admitted commits that are not yet written | the reserve |
| a replica, and a merge before and after it writes | half of it |
| a mirror | a quarter |

Near these limits a replica leaves large segments in its log, and checkpoints the others early, so that no checkpoint needs much room.

A node with a full disk fetches the DDL of the commits that it lacks, and discards a table a minute after it has learned of the `DROP`. It then omits that
table's rows from the backlog. With room on the disk, it waits until the `DROP` is visible and cannot become void. If that took over a minute,
the next check came another minute later; it now comes after 5 s.

## What failed

| attempt | result |
| --- | --- |
| The check of deltas alone | A merge and the mirrored log took the room of the checkpoint. |
| Discarding by the stable frontier | The full node holds that back as long as it is up. |
| Charging each delta twice, for its checkpoint, and commits not at all | A node acknowledged 22 MiB, with 41 MiB free, which its own replica refused. It was undone. |
| Checking a merge only before it starts, and checkpointing early only within one reserve | In one of six random runs a checkpoint failed, and its node stayed at 0 bytes free. |
| Charging only large commits until their replicas hold them | Another model-run test filled a single node with inserts of 128 KiB, whose backlog its replica refused. |
| Judging a disk by its free bytes alone | That test also updated wide rows, whose new versions no checkpoint had room for. The node kept acknowledging, and discarded nothing. A failed checkpoint now counts as a full disk. |
| Learning of the `DROP` from the markers in the deltas of other replicas | Part of that attempt. It cannot work if all replicas are full. |

## Cost

One `statvfs` for each group of deltas and each mirrored write. A nearly full node writes checkpoints more often, and a full one calls all nodes every five rounds
of expiry. A commit is refused once twice its size no longer fits above the reserve. A `DROP` that a full node has acted on applies even if its commit becomes void.

## Still open

The size of a commit in the replicas is an estimate: an update of a wide row also stores that row. If it is too low by half of the reserve, the commit waits for space.
An expiry waits until every acknowledged commit is visible, so it frees nothing while all replicas of a partition refuse rows. And `system.conflicts` fails from
the discarding of a table until its `DROP` is visible. Both cases of `storage/test_full_disk.py` are expected to fail. These fixes were rejected by reasoning:

| option | why not |
| --- | --- |
| Expire without the refused commits | One of them may raise the time of a row, or lengthen the period. The expiry would destroy live rows. |
| Do so only if the logs show neither | It is safe, but the expiry needs an origin without refused commits, and a shorter period can itself be behind them. Not built. |
| Omit the discarded table from `system.conflicts` | At that cut the table exists, so the answer would be silently partial. |

## Tests

`test_drop_table_frees_a_disk_that_replication_has_filled`, and the cases of `storage/test_full_disk.py`.
