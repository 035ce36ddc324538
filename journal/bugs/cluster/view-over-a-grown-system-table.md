# After the upgrade from 0.2.0, a view over `system.nodes` returned other columns

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** In `SELECT *, state = 'up' FROM system.nodes`, the last column showed the new `blocks_purge`.

**Cause.** A view records no columns of a built-in table, and its names are assigned by position.

**Fix.** If a view's query no longer has the view's number of columns, and has it with the tables of 0.2.0, it is read with those (`added_columns.rs`). The first attempt counted the columns outside the subquery that applies a column list, which are always equal. Recording the columns would not help the views that exist. A release that adds a column to a built-in table must extend that list.

**Cost.** Such a view with a wildcard is bound once or twice more. A shift that the column list of a subquery hides is not detected.

**Tests.** `test_view_with_a_wildcard_keeps_its_columns_after_an_upgrade`, `test_join_of_system_tables_in_a_view_keeps_its_columns_after_an_upgrade`.
