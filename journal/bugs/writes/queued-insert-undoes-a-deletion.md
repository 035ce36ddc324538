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

## The test's control

The control paused the node, and failed once on a busy machine: the row was present, and no conflict was listed. A paused node reads the `INSERT` from its socket only when it resumes, so it can receive the deletion first.
The unacknowledged `INSERT` then starts after the deletion, and no server can tell it from a new one. An independent test (by a model) repeated that in 3 of 19 rounds with up to 200 pending statements on one busy CPU, where the last ones were unlisted.
The control now cuts the node off, so the `INSERT` always starts first, and it requires the row to stay deleted. Only the case with the hung disk can still reach an `insert_after_delete` conflict.
