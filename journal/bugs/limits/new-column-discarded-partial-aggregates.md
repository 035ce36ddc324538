# A new column made queries build their partial aggregates again

In an independent run (by a model) on 30 machines, the main query waited for up to 38 s after `ADD COLUMN`, which it does not read.

**Cause.** A view was identified by the whole schemas of its tables.

**Fix.** `normalize_view` keeps only the key columns and those that the view reads, each with its id, type and missing value.

**Tests.** `test_partial_aggregates_survive_an_unused_column` and `test_only_changes_of_read_columns_rebuild_partial_aggregates`.
