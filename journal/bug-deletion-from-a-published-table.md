# A `DELETE` from a staging table emptied the published one

**Found by:** an independent, model-run test of table swaps.

**Symptom.** One client ran `ALTER TABLE staging RENAME TO prices; CREATE TABLE staging`, and another `DELETE FROM staging`. Both succeeded, and `prices` was empty, without a conflict.

**Cause.** A write applies to the table's id, and only `TRUNCATE` and `DROP` checked its name at the commit. A `DELETE` just after the publication had the same effect in 13 of 15 runs:
its node had the rename, but its readable cut did not, so the statement resolved the name at that cut.

**Fix.** The `COMMIT` of a `DELETE` that is not by key fails with `40001` if its table has been renamed, once a new transaction can read the rename.
A deletion by key still applies to the renamed table.

**What stays.** If the `DELETE` commits first, or neither node has the other commit, the table is published without the rows, as if the `DELETE` had run first. No conflict lists them.
The catalog has no record of a `DELETE`, so the rename's commit would have to scan the table for deletions, and across a partition replay would have to cancel them. Neither was tried.

**Cost.** Such a transaction must be repeated, also after an ordinary rename. If no cut can include the rename, the commit waits for 350 ms and is accepted.

**Tests.** `test_later_of_a_publication_and_a_deletion_fails` and `test_deletion_just_after_a_publication_keeps_the_published_rows`.
The cases in which the publication commits last, and `test_deletion_behind_a_partition_keeps_the_published_rows`, are expected to fail.
