# The actions of one `ALTER TABLE` run in another order than in PostgreSQL

**Found by** an independent, model-run test of clients.

**How it shows.** `ADD COLUMN IF NOT EXISTS x int, DROP COLUMN x` leaves no column `x`, and `ALTER x SET DEFAULT 2, ALTER x DROP DEFAULT` no default. PostgreSQL leaves a new column, and the default 2.

**Cause.** `Session::alter_relation` runs the actions as written. PostgreSQL runs drops first, then changes of types, added columns and new defaults.

**Fix.** `order_actions` moves a drop before the action that it would undo. Sorting all actions would refuse statements that work today, such as a `RESET` of a retention policy before the drop of its column.

**Cost.** None.

**Test.** `test_alter_table_drops_a_column_before_it_adds_one`.
