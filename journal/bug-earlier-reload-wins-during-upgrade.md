# An earlier reload at an upgraded node beats a later one at an older node

**Finder:** an independent, model-run test of the operator's tools.

**How it shows.** During a rolling upgrade from 629d09a, a script drops, creates and fills a table, or swaps in a staging table. It runs at an
upgraded node, and later at an older one. After the upgrade the table has the rows of the *earlier* run. The later run's rows, and all that the
older nodes have inserted since, are `dropped_table` conflicts. Across a partition of upgraded nodes the later run applies, as
[Concurrent changes](../docs/schemas.md#concurrent-changes) says. It also does during an upgrade if the script uses `TRUNCATE`.

**Cause** (from reading). Both runs commit an equal `CREATE`, so there is one table. The upgraded node adds a `ReplaceGeneration` with its
timestamp. The older node writes to the table's first generation, which `Generation::from_number` in `storage/src/catalog/generations.rs`
gives the timestamp 0, so it loses to any other.

**Open.**

**Test:** `test_later_reload_applies_after_an_upgrade` in `crates/rumordb/tests/regression/test_reloads_during_outages.py`.
