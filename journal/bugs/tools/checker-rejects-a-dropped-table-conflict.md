# The checker rejected a valid `dropped_table` conflict

**Found by.** A run of `rumordb-checker` under faults.

**Symptom.** "A conflict without a cause" for a row of a temporary table.

**Cause.** The checker was wrong. One session created and filled the table, with a notice that this was not yet visible at n2. Another session, with an empty token,
dropped it at n2. Its cut lacked the row, so the conflict is [documented](../../../docs/schemas.md). The checker allowed no conflict for these tables.

**Fix.** It accepts the conflict only if the history has that row's insert, and a later `DROP` or `TRUNCATE` of another session that did not have to see it.

**Limit.** The history lacks the cut of a `DROP`, so the checker cannot tell whether that has seen the row anyway.

**Test.** `finds_dropped_table_conflict_of_a_drop_that_had_to_see_the_row`.
