# An unambiguous SET id = id needs its rows

**Found by.** An independent, model-run test of recent fixes.

**Symptom.** A cut-off node refuses `UPDATE items SET id = id, ... FROM (VALUES ...)` by key with `58R01`. It accepts `SET id = items.id`.

**Cause.** Since 56062a04, the planner keeps an unqualified assignment of a key to itself whenever `FROM` has a table, also one without that column.

**Fix.** The planner drops the assignment, and the statement's query reads that key column by its unqualified name, so an ambiguous one still fails. This costs nothing.

**Test.** `test_cut_off_node_accepts_a_joined_update_that_assigns_the_key_to_itself` in `writes/test_isolated_writes.py`.
