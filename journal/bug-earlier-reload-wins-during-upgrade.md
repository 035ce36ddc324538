# An earlier reload at an upgraded node beats a later one at an older node

**Finder:** an independent, model-run test of the operator's tools.

**How it shows.** During a rolling upgrade from 629d09a, a script drops, creates and fills a table, or swaps in a staging table. It runs at an
upgraded node, and later at an older one. After the upgrade the table has the rows of the *earlier* run. The later run's rows, and all that the
older nodes have inserted since, are `dropped_table` conflicts. Across a partition of upgraded nodes the later run applies, as
[Concurrent changes](../docs/schemas.md#concurrent-changes) says. It also does during an upgrade if the script uses `TRUNCATE`.

**Cause.** Both runs commit an equal `CREATE`, so there is one table. The upgraded node adds a `ReplaceGeneration` with its
timestamp. The older node writes to the table's first generation, which `Generation::from_number` in `storage/src/catalog/generations.rs`
gives the timestamp 0, so it loses to any other.

**Fix.** Only earlier releases write `DropTable`. A creation in such a commit, or after it in its origin, now gives the first generation the timestamp of
that commit, so the later run applies. No replica has discarded a generation that has only lost to another. A cluster that has already been through such an
upgrade must keep its table. So a reload now names a marker instead of the first generation as the one that it ends, and only such a reload is overridden.

**Cost.** None in formats: earlier commits replay the new entry as they did the old one.

**Still open.** If the table did not exist before, the older node's `DROP TABLE IF EXISTS` writes no entry. Its run then equals a plain creation, and
loses, with conflicts. The same holds for a swap that drops no table, and for a script whose `DROP` and `CREATE` enter different origins.

**Tests:** `test_later_reload_applies_after_an_upgrade` in `test_reloads_during_outages.py`, and `test_later_reload_in_separate_commits_applies_after_an_upgrade`.
