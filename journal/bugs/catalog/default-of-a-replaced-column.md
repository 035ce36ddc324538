# ALTER TABLE leaves the wrong default of a replaced column

**Finder.** An independent, model-run test of the fixes of lateral joins, lists, intervals and `ALTER TABLE`, against PostgreSQL 15.

**How it shows.** `ADD c int DEFAULT 5, ALTER c DROP DEFAULT, DROP c` leaves no default, and PostgreSQL leaves 5. Before 77d1c0a0, it failed with `42701`.

**Cause.** From reading: `order_actions` in `alteration.rs` moves a drop only before the action that it would undo. PostgreSQL runs all drops first, then all additions, then all new defaults.

**Fix.** A `DROP DEFAULT` between the addition and the drop of its column concerns the dropped column, so it is left out. No cost.

**Test.** `test_alter_table_drops_a_default_before_it_adds_a_column` in `catalog/test_alter_table.py`.
