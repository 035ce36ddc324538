# A session conflicts with its own writes during an upgrade

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A session inserts a row at an older node, and moves to an upgraded one with its token. One transaction there deletes the row, and assigns the retention column of another table.
After the upgrade the row is a `concurrent_delete`, and `VACUUM` keeps its values without a warning. Updates and inserts give `concurrent_update` and `insert_after_delete`. The rows are right.

**Cause.** `fix_reachable_cut` in `session/refreshed_rows.rs` gives the transaction a cut without the commits of unreachable nodes, so that a copy undoes no deletion among them.
That cut then applies to all writes of the commit.

**Fix.** Only the copies are read at that cut, and the commit keeps the cut that it has without them. If it has seen more than the copies, it stores their cut as an
earlier read of a row that no table has (`types/src/row_copies.rs`). Replay applies no copy after a deletion that this cut lacks. No earlier commit has that entry, so those replay as before.
A build without that condition in replay brought back a row that the token had deleted.

**Cost.** One more version vector in such a commit, only during an upgrade. Commits that are already stored keep their conflicts.

**Tests.** `test_deletion_during_an_upgrade_has_seen_the_writes_of_its_token` in `cluster/test_upgrade_writes.py`.
`test_row_copy_does_not_undo_a_deletion_in_its_token` in `tools/test_load.py`.
