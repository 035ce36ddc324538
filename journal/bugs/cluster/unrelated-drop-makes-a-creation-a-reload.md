# The drop of any table makes an older node's creations reloads

Found by an independent, model-run test of renamed tables and upgrades.

**How it showed.** An upgraded node loads a new table after `DROP TABLE IF EXISTS`. An older node that has dropped another table runs
`CREATE TABLE IF NOT EXISTS`. After the upgrade the loaded rows are `dropped_table` conflicts.

**Cause.** `track_legacy_reloads` of 9db21c48 compares only the origin of the last drop, not its table or name.

**Fix.** 9db21c48 is undone.

**Test.** `cluster/test_upgrade_ddl.py::test_plain_creation_at_an_older_node_keeps_a_load`. It passes before that commit.
