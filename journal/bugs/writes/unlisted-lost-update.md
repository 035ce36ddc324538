# A lost update of a selected row was not listed

## Found by

An independent, model-run test of clients.

## Symptom

Two connections select the quantity 10, and write 8 and 9. The 8 was in no conflict if the second `UPDATE` had a further condition, or its transaction had an
`ON CONFLICT DO NOTHING`. The same held after the connection's own write of another column, or of over 1,024 rows of any table.

## Cause

A commit has one cut. Wherever the cut of the `SELECT` could have caused a false conflict, the session gave it up for the whole commit.

## Fix

The session keeps its selections, and tracks its own writes by column. In the doubtful cases the commit reads the overwritten values at both cuts, and takes the earlier
cut if any differs or cannot be read. Beyond 16,384 written rows the session remembers commit ids instead, and a
difference does not count if a read before and after one of those commits explains it. Only a newer token ends the selections. An `UPDATE` that computes all its values from its own read is still judged at that read.

A second test found `coalesce($1, c)`, `CASE ... ELSE c` and a write after the session's own increment still unlisted. The first two no longer count as computed from the row,
and the comparison allows for the session's own amounts.

A model's reading of this journal found two more: a query over 60 s old, as behind a form that a user edits, and one that 32 others had followed, as in a batch job.
A query by key now ages only from the session's next write on. Beyond the last 32, the session keeps up to 1,024 rows, with 8,192 entries in all their cuts. (Groups of rows that shared the cut of their first query
listed false conflicts, as an independent, model-run test showed.) A scan replaces the earlier queries of its table. Scans keep both limits: one `count(*)` would otherwise make all later updates of its table conflicts.

[A later fix](false-conflicts-beside-a-lost-update.md) applies the earlier cut to the changed values only.

## Cost

Such a commit reads its selected rows twice more. In these cases a concurrent
write that leaves the selected value unchanged is not listed.

## Tests

`test_write_of_a_selected_row_lists_the_value_that_it_has_not_seen`, `test_write_of_a_selected_row_is_a_conflict_only_if_another_connection_has_changed_it`,
`test_lost_update_is_listed_after_many_queries_or_a_delay`.

## Queries after a write of the same transaction

Found by an independent, model-run test of these fixes.

| symptom | cause | fix |
| --- | --- | --- |
| A transaction wrote one selected row, then read and wrote another, and conflicted with the value that it had read | The later query was no source until the commit, and the whole commit took the oldest cut | Such a query is the source of the writes that follow it. A commit with sources at several cuts compares their values first, at two lookups for each cut |
| `INSERT`, a `SELECT` of that key and `COMMIT`, then a lost update of the row that was not listed | That query reads no cut, so it was not recorded | It counts as a query at the cut that is visible at the commit. A scan still does not |

A further test found that `ROLLBACK TO` made the first fix skip the next write, whose lost update was then not listed. The writes are now examined again after it.

The tests are in `writes/test_read_tracking.py`.
