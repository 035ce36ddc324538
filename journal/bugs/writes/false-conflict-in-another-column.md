# A connection conflicts with its own computed value

**Found by.** An independent, model-run test of recent fixes.

**Symptom.** A connection selects a row, and another changes column `a`. The first computes `a` and `b` from the row, and then sets `b`. Its own value of `b` is listed as `concurrent_update`. The row is right.

**Cause.** `ValueSources::changed_rows` identifies rows, not columns, so `add_row` records neither computed assignment.

**Fix.** The comparison returns rows with their columns. This costs nothing.

**Test.** `test_connection_does_not_conflict_with_its_computed_value` in `writes/test_own_writes.py`.
