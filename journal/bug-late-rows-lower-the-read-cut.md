# Late rows of a renamed table were lost, and other rows were listed with them

**Found by:** independent, model-run tests of recent fixes.

**Symptoms.**

- After a late write, a `DELETE`, `TRUNCATE` or `DROP` also listed all later rows from the writer's node, even those of its own connection, and `VACUUM` kept them.
- A late row was in no table and no conflict if the `DELETE` wrote another table, followed another `DELETE` or a logged row count, or had its own connection.
- So was one whose table was renamed again, or was written under its new name before a `DROP` on another connection.

**Cause.** A removal listed a [late write](bug-row-after-a-rotation.md) by ending its read cut before it. That also excludes the later commits of the origin, and for a `DELETE` applies to all tables.
So the rule was confined to a few patterns of statements, and to the last rename.

**Fix.** The removal keeps its read cut. It asks the replicas for the conflicts of exactly the late writes, and commits them to the archive of conflicts. A `DELETE` keeps those of the keys that it deletes.
One rule then serves all three statements and the last four renames: a late write is listed unless the connection's first read since that rename has it.
Without a read, a table whose former name is in use again may have got 10,000 rows under its new name.

**Cost.**

- A `DELETE` by a query from a renamed table takes up to three more round trips to each partition for each rename, and one more if there is a late write.
  With three nodes on a busy machine, a deletion of one of 5,000 rows took about 7 ms instead of 5.
- A late row that a later read has copied is also listed by a `DELETE`, unless that read is in its transaction and the connection has made no earlier copy.
- A listed row is a copy, so only its deletion from `system.conflicts` lets `VACUUM` erase it.
- There is one new request between nodes. No stored format and no rule of replay changes.

**What stays.**

- Beyond 8 MiB of copies, or if a partition has no reachable replica that knows the request, the removal lowers its read cut as before.
- The search ends at a table that is in use under its new name, because each removal would else read all its commits.
- A removal knows only the reads of its own connection, and takes the first for the copy.
- A `DELETE` without a read, or a removal after a second rename, lists only the writes that follow the rename or the start of an outage before it. Any other can be a whole load that the rename has published.

**Tests.** `test_late_write_copies.py`, `test_removal_lists_no_row_that_its_session_has_inserted_and_read`, `test_late_row_is_listed_after_a_statement_between_the_copy_and_the_removal`,
`test_late_row_is_listed_by_a_deletion_that_writes_another_table` and `test_late_row_is_listed_by_a_drop_without_a_copy`.
The case `count` of `test_row_from_before_the_rename_is_listed_if_another_connection_has_made_the_copy` is expected to fail.
