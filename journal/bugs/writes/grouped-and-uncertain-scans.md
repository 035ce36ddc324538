# A write was checked against only one of the queries that may have shown its value

**Found by:** an independent test of the latest fixes (by a model), and a reading of the code for the same mistake.

**Symptom.** A lost update was not listed:

- if its value was returned as a group key or by an aggregate of one row, and another scan followed;
- if an uncertain scan had shown it, and another client then restored the value of an earlier lookup, or if the first such scan preceded the row;
- after a query of other columns of the row, or a scan of other rows that followed a write of its transaction;
- across a `TRUNCATE` or a swap, after a `count(*)` or for a commit that first compares its values;
- after an own computed value beside a constant, in an upsert or a `MERGE`, of over 256 bytes, or after a constant and an uncertain scan;
- in the retry of a commit that had failed, because the session had recorded its writes before the result (by reading, without a test).

**Cause.** `list_candidate_selections` ranked the queries of a row, and the commit used the first. Each earlier fix changed that ranking, and so moved the miss to another
sequence. Queries and computed values were also tracked by row and by table, while a lost update concerns one value.

**Fix.** The *sources* of a value are all queries that may have shown it, back to the latest one that certainly has, or to the session's own constant (`read_set/sources.rs`). A commit
compares the value with each of them. Less knowledge about a query therefore adds a source, and removes none.

- Each query records for each column whether its result certainly, possibly or not has it. `scan_columns.rs` derives that from the plan, and an unknown operator makes all its inputs possible.
- The tables that a `TRUNCATE` or a swap has replaced contribute their queries, and the comparison reads their rows.
- A session remembers its increments and computed values with their commits, so each source is compared with exactly those that its cut lacks. A changed value names the session's own commits as seen.
- A row that cannot be tested against the condition of a scan makes that scan uncertain. The test applies the earlier writes of the scan's transaction.

That removed the two tiers of lookups, the separate state of full scans, the ranking of evicted queries, and the seven maps of own writes.

**False conflicts that went with it.** `GROUP BY`, `DISTINCT ON` of the key and `MATERIALIZED` keep each row, and a `UNION` has the disjunction of its inputs' conditions. A scan after a write counts only for the rows that satisfy its condition. The comparison with the source
of a copy supplies added columns and converts to `NUMERIC`.

**Wrong guesses.** The first version discarded own increments once a scan had "returned" the row, which a later test of its condition could refute. One of 150 random histories then listed the session's own value.
The hash of a looked-up value first took the lower half of `hash_integer`, which is 0 for every small integer, so no lost update was listed after a `VACUUM FULL`.
A column that a query's schema has neither by id nor by name first counted as not shown, which hid a lost update after a rename and a copy (`writes/test_renamed_column_in_a_copy.py`). It now counts as possibly shown.

**Cost.** A write reads its rows twice for each source with another cut, up to 33 of them, concurrently for a small commit. An aggregate such as `sum(quantity)` and an earlier query of another column are
now lasting sources, so a connection that later sets that column without selecting it can list a false conflict, once for each value. A lookup keeps 5 bytes for each column.

**Open, all false conflicts.** Two copies of a table without a key cannot be followed. `is_checked_insert` uses the cut of an
earlier lookup, so an equal upsert is a `skipped_insert`. Exempting an upsert that has found its row was tried and undone: its client may have computed that value from the absence which the lookup has shown, and no count shows the value.

**Tests.** `writes/test_random_lost_updates.py` decides from the results that a client has received which overwrites must be listed. `writes/test_grouped_and_uncertain_scans.py`, `writes/test_unshown_rows.py`,
`writes/test_scans_after_own_writes.py`, `writes/test_queries_of_other_rows.py` and `writes/test_false_conflicts_after_copies.py` have the single cases.
