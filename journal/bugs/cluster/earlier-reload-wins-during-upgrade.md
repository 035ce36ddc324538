# An earlier reload at an upgraded node beats a later one at an older node

**Finder:** an independent, model-run test of the operator's tools.

**How it shows.** During a rolling upgrade from 629d09a, a script drops, creates and fills a table, or swaps in a staging table. It runs at an
upgraded node, and later at an older one. After the upgrade the table has the rows of the *earlier* run. The later run's rows, and all that the
older nodes have inserted since, are `dropped_table` conflicts. Across a partition of upgraded nodes the later run applies, as
[Concurrent changes](../../../docs/schemas.md#concurrent-changes) says. It also does during an upgrade if the script uses `TRUNCATE`.

**Cause.** Both runs commit an equal `CREATE`, so there is one table. The upgraded node adds a `ReplaceGeneration` with its
timestamp. The older node writes to the table's first generation, which `Generation::from_number` in `storage/src/catalog/generations.rs`
gives the timestamp 0, so it loses to any other.

**Tried and undone (9db21c48).** Only earlier releases write `DropTable`. A creation in such a commit, or after it in its origin, gave the first generation the timestamp of
that commit, so that the later run applied. An independent, model-run test of that fix showed that a plain `CREATE TABLE IF NOT EXISTS` at an older node then emptied the table, if
that node had ever dropped another. The entries of an earlier release do not tell a reload from a creation: if the table is new, its `DROP TABLE IF EXISTS` writes none. The bug is open.

**Tests:** `test_later_reload_applies_after_an_upgrade` in `cluster/test_upgrade_ddl.py`, and `test_later_reload_in_separate_commits_applies_after_an_upgrade`.
