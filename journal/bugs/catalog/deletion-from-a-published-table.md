# A `DELETE` from a staging table emptied the published one

**Found by:** an independent, model-run test of table swaps.

**Symptom.** One client ran `ALTER TABLE staging RENAME TO prices; CREATE TABLE staging`, and another `DELETE FROM staging`. Both succeeded, and `prices` was empty, without a conflict.

**Cause.** A write applies to the table's id, and only `TRUNCATE` and `DROP` checked its name at the commit. A `DELETE` just after the publication had the same effect in 13 of 15 runs:
its node had the rename, but its readable cut did not, so the statement resolved the name at that cut.

**Fix.** The `COMMIT` of a `DELETE` that is not by key fails with `40001` if its table has been renamed, once a new transaction can read the rename.
A deletion by key still applies to the renamed table.

If the `DELETE` commits first, the `COMMIT` of a rename to the name of an existing or just dropped table fails. It asks the replicas for the writes since its statement,
and fails if all of them are deletions, one is not by key, and the table is empty. With other writes the table is in use, and a retry would fail too.

**What stays.** If neither node has the other commit, the table is published without the rows, and no conflict lists them. That is the result of the serial order in which the `DELETE` runs first.
Replay would have to cancel the deletions, which the deleting side has already read. That was not tried.

**Cost.** Such a transaction must be repeated, also after an ordinary rename. If no cut can include the rename, the commit waits for 350 ms and is accepted.
A publication takes one more round trip to every partition if commits have become visible since its `RENAME`.

**Tests.** `test_later_of_a_publication_and_a_deletion_fails` and `test_deletion_just_after_a_publication_keeps_the_published_rows`.
`test_deletion_beside_an_unreadable_rename_commits_after_a_timeout` covers the wait. `test_deletion_behind_a_partition_keeps_the_published_rows` is expected to fail.
