# Limits of read tracking hid lost updates

**Found by** a review of the known issues.

**Symptom.** `SELECT` 1, `SELECT` 2, `UPDATE` 2, `SELECT` 3, `UPDATE` 1 lost the write of another client to row 1 without a conflict. So did 60 s, 32
scans, 1,000 lookups, or a later scan with a `LIMIT`.

**Cause.** A session forgot all queries at the first one after a write, and single ones at each limit. A scan that could not tell its rows counted as
having shown all.

**Fix.** A query counts until the session sets the value or selects the row again. Evicted queries merge into one for each table, with a Bloom filter
and the meet of their cuts. A scan that may have omitted a row replaces no earlier query.

Three limits remain. A session that has written more selected rows than it can remember forgets the queries of that table, because each later write
would conflict with its own previous one. Values of `RETURNING` still expire. Across connections, nothing links a read to a write: a blind assignment
sends the same bytes.

**Cost.** A connection that sets a value without selecting it lists a false conflict if it has selected the row at any earlier time, and another
connection has changed the value since. That is once for each value and query, and is common behind a pool without `DISCARD ALL`. Such a write also
reads its rows twice more.

**Test.** `test_no_limit_of_read_tracking_hides_a_lost_update`, `test_scan_with_a_limit_hides_no_lost_update`,
`test_own_writes_long_after_a_query_are_no_conflicts`
