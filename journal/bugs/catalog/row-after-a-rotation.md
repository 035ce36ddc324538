# A row that committed after a table rotation was lost

**Found by:** an independent, model-run test of clients.

**Symptom.** In separate commits, a job renamed `inbox` and created it again, copied the old table, and dropped that. A writer from before the rename committed
between the copy and the `DROP`. Its row was in no table and no conflict. In PostgreSQL, the rename waits for that writer.

**Cause.** The `DROP` counted as having seen all visible rows.

**Fix.** The replicas tell which writes were *late*: those whose commits have not seen the last rename of their table. A [name marker](timely-write-counts-as-late.md)
in the read cut corrects that where needed. A `DROP` or `TRUNCATE` of a renamed table asks one replica of each partition for the
first late commit of each origin, and ends its read cut before that. If its connection has read the table since the rename, only the commits outside
its first such read count. Otherwise those that the rename has not seen do, so each step of a script can have its own connection.
The first `DELETE` by a query after a copy lowers its read cut in the same way, which gives `concurrent_delete` conflicts.
No stored format and no rule of replay changes.

**Failed attempts.** Earlier guards inferred a rotation from declared names and from the connection's last commit. They missed a second swap, an export,
a copy before the rename, and any statement between the copy and the `DROP`. They also listed rows that were written under the new name.
The first version of the search missed a row in 10 of 64 runs of 15 swaps beside one writer at the same node: its token inherited the rename before the catalog had it.
A commit now waits, for at most 1 s, for a rename of its table that its node is committing. No row was missing in 96 runs.
Failing the writer was rejected: it would fail plain inserts at each rotation, and cannot work across a partition.

**Later changes.** The removal now [commits copies of the late writes](late-rows-lower-the-read-cut.md), and [covers the outage of a writer](visibility-time-of-a-rename.md).

**Cost.** One more round trip to every partition in the removal of a renamed table. A late row is also listed if another connection or a later read has copied it.
With a late row, the later writes of its origin to that table are listed too.

**Tests.** `catalog/test_late_rows.py`, `test_late_row_is_listed_by_each_form_of_a_rotation`, `test_every_run_of_a_swap_lists_a_late_row`,
`test_row_that_commits_after_the_copy_of_a_rotated_table_is_listed` and `test_row_that_a_copy_has_missed_is_listed_by_a_later_drop`.
