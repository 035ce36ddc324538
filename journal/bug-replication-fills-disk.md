# Replication filled a disk, which then no statement could free

## Symptom

Found by an independent, model-run review of the code, and shown on a cluster. Inserts at another node left 0 bytes on a disk of
64 MiB. After `DROP TABLE`, `TRUNCATE` or a restart, its node still refused writes.

## Cause

Only local commits respected the reserve. The replica could neither apply the `DROP`, which followed rows that did not fit, nor
write the checkpoint that frees files.

## Status

Open. The fix below passed both tests, but was undone. A later test showed that a node acknowledged a commit of 22 MiB, with 41 MiB
free, which its own replica then refused. Reads and `DROP TABLE` failed from then on, without any fault. A further attempt must admit
a commit by its size, and never refuse an acknowledged one that fits. Two parts remain: discarding by the readable frontier,
and the removal of discarded rows after a failed checkpoint.

## The undone fix

A replica refuses rows of users' tables unless half of the reserve stays free after their checkpoint. A node stops mirroring at a
quarter. Once the other replicas have discarded the table, their deltas carry markers instead of its rows. The full replica acts
on those markers even if it must refuse the rest of the delta.

An expiry that follows refused rows of its origin still waits until there is room for those rows.

## What failed

The check of deltas alone. A merge and the mirrored log then took the room of the checkpoint, which failed before the discarded rows
were removed. Merges now wait for room, and a failed checkpoint first removes discarded rows.

That still failed in most runs: no replica discarded the table, because that waited for the stable frontier, which the full node holds
back as long as it is up. A table is now discarded a minute after its `DROP` or `TRUNCATE` is in the readable frontier.

## Cost

One `statvfs` for each group of deltas and each mirrored write. A nearly full node writes checkpoints more often.
A query that still reads a frontier from before a `TRUNCATE` a minute later, because its node lags, can fail with `58R01`.

## Tests

`test_drop_table_frees_a_disk_that_replication_has_filled`,
`test_drop_table_frees_full_disk_whose_backlog_has_rows_of_other_tables`.
Both are expected failures. `test_acknowledged_copy_is_readable_on_a_disk_with_free_space` shows the fault of the undone fix.
