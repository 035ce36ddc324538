# The read tracking of idle connections took a node past its memory limit

**Found by:** an independent test of the guards (by a model).

**Symptom.** A connection kept 200 to 730 KB after one `INSERT ... RETURNING *` of 1,000 rows, 32 scans or 1,000 lookups. About 500 idle ones took a node of 256 MiB past its limit, and queries failed with `53200`.

**Cause.** A read set was bounded only by counts for each connection, and belonged to no budget.

**Fix.** At the end of each transaction a session charges its read set, beyond 32 KiB, to a budget of an eighth of the node's query memory. Without room it shrinks in steps (`read_set/compaction.rs`): it merges its older queries
and its returned values into one query for each table, and forgets its older writes. No step removes a source of a write, so the limit adds conflicts and hides none.

Merging a scan also took its keys so far, although an open cursor could return more. Such a scan now counts for all rows.

**Regression.** An independent test (by a model) found three lost updates that the merge hid. The values of `RETURNING` were dropped if their table's schema had been pruned, which happens from 64 tables. A merge discards the hashes
of the values, so nothing could be compared after a `VACUUM FULL`. And a till ignored a merged query whose cut precedes the row. The pruning now keeps those tables, and values without a schema stay unmerged. Once the budget has
forced a merge, a value that cannot be compared counts as changed, which costs such a connection a false conflict for each merged value that it overwrites after a `VACUUM FULL`, and at a till for each row that is newer than the merged cut.

**Rejected.** Reserving from the query pool lets idle connections make queries fail. Dropping the records would hide lost updates exactly when a node is busy.

**Cost.** A connection keeps its share while it is idle, so the later ones get the false conflicts. The queries of one open transaction are bounded only by their counts.

**Tests.** `limits/test_read_tracking_memory.py`, `limits/test_merged_queries_list_lost_updates.py`, `test_cursor_counts_for_the_rows_that_it_returns_after_many_other_scans`.
