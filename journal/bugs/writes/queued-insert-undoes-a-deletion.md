# An insert behind a hung disk undid a later deletion without a conflict

## Found by

An independent, model-run test of slow devices.

## Symptom

An insert got no response at a node whose disk hung. It was resent elsewhere, and its row was deleted. When the disk resumed 12 s later, the row was back, and no conflict was listed.

## Cause

The commit got its timestamp and its rule when it left the queue, so the deletion counted as long visible.

## Fix

A commit that was queued for over 1 s names all nodes as late, since 10 s before its arrival. The deletion is then listed as `insert_after_delete`. The row still returns.

## Cost

Such a commit stores two more bytes for each node.

## Tests

`test_resent_insert_does_not_silently_undo_a_later_delete`.
