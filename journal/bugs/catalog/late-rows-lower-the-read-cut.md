# Late rows of a renamed table were lost, and other rows were listed with them

**Found by:** independent, model-run tests of recent fixes.

**Symptoms.**

- After a late write, a `DELETE`, `TRUNCATE` or `DROP` also listed all later rows from the writer's node, even those of its own connection, and `VACUUM` kept them.
- A late row was in no table and no conflict if the `DELETE` wrote another table, followed another `DELETE` or a logged row count, or had its own connection.
- So was one whose table was renamed again, or was written under its new name before a `DROP` on another connection.

**Cause.** A removal listed a [late write](row-after-a-rotation.md) by ending its read cut before it. That also excludes the later commits of the origin, and for a `DELETE` applies to all tables.
So the rule was confined to a few patterns of statements, and to the last rename.

**Fix.** The removal keeps its read cut. It asks the replicas for the conflicts of exactly the late writes, and commits them to the archive of conflicts. A `DELETE` keeps those of the keys that it deletes.
For each of the last four renames, a `DROP` or `TRUNCATE` lists the late writes that the connection's first read lacks, and a `DELETE` those that its first copy lacks, or else its last read.
Without a read, a table whose former name is in use again may have got 10,000 rows under its new name, and a `DELETE` lists rows only if it has no `WHERE`.
A `DELETE` still lowers its read cut if its transaction writes one table, and no row was since written under the new name.

**Failed attempts.** An independent, model-run test found these regressions in the first version (861a9b5a and b47e9d16):

| attempt | regression | now |
| --- | --- | --- |
| list the writes from the start of an outage, also in a `DELETE` and after a second rename | with one node down, a load just before a swap counted as late: 300,000 false conflicts | undone |
| one rule for all three statements | `DELETE ... WHERE email = ...` on a new connection listed the row, and `VACUUM` kept it | undone for a `DELETE` with `WHERE` |
| copy the conflicts of every `DELETE` | they did not expire with their rows | only where a lower read cut would list other rows |
| copy up to 8 MiB | a `DROP` on a full disk failed with `53100` | limited to the capacity of the nodes, or 512 KiB |
| lower the read cut of any `DELETE` beyond that size | false conflicts in the other tables of the transaction | undone |

**Cost.**

- A `DELETE` by a query from a renamed table takes up to two more round trips to each partition for each rename, and two more if it copies late writes.
  With the first version, and three nodes on a busy machine, a deletion of one of 5,000 rows took about 7 ms instead of 5.
- A late row that a later copy has read is also listed by a `DELETE` of that connection. So is a published row that the connection's last read has missed.
- A copied conflict does not expire, and only its deletion from `system.conflicts` lets `VACUUM` erase it. That is less harmful than the loss that it prevents.
- There is one new request between nodes. No stored format and no rule of replay changes.

**What stays.**

- Beyond 8 MiB of copies, or if a partition has no reachable replica that knows the request, the removal lowers its read cut as before.
  A `DELETE` whose transaction writes another table then lists nothing.
- The search ends at a table that is in use under its new name, because each removal would else read all its commits.
- A removal knows only the reads of its own connection, and takes the first for the copy.
- A `DELETE` with `WHERE` lists nothing if its connection has not read the table: a batch of a cleanup looks like an erasure.
- Another `DELETE` without a read, or a removal after a second rename, lists only the writes that follow the rename. An earlier one can be a whole load that the rename has published.

**Tests.** `catalog/test_late_row_deletions.py`, `cluster/test_upgrade_ddl.py`, `test_removal_lists_no_row_that_its_session_has_inserted_and_read`, `test_late_row_is_listed_after_a_statement_between_the_copy_and_the_removal`,
`test_late_row_is_listed_by_a_deletion_that_writes_another_table` and `test_late_row_is_listed_by_a_drop_without_a_copy`.
Two cases of `test_row_from_before_the_rename_is_listed_if_another_connection_has_made_the_copy` are expected to fail.
