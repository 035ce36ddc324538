# A copy of a renamed table lists the stores' sales as late writes

## Found by

The random test of publications.

## Symptom

After a permanent rename without `ALTER PUBLICATION`, `VACUUM FULL` or a copying `ALTER TABLE` lists each later sale as `late_write`, although the table keeps it.

## Cause

A store's write counts as late for the rename, so that a job which renames, copies and drops the table loses no sale silently. A table copy removes a generation as a `DROP` does.

## Why it is open

A build omitted the late rows of a generation that a copy had replaced, and the test below passed. But the copied rows are no longer late. A job that renamed the table, archived it, widened a column and dropped it
then lost a sale without a conflict, which is worse. Making the copy's commit late instead would let a later `DELETE` list all rows of the table, and was not built.

## Tests

`test_copy_of_a_renamed_table_lists_no_sale`, an expected failure.
