# A scan of other rows hid a lost update

**Found by.** An independent, model-run test of clients.

**Symptom.** A connection selected row 1, another changed it, and the first ran `SELECT * FROM stock WHERE id > 1` and then set row 1. The other value was in no conflict.
An ORM's `WHERE id = 2 LIMIT 21` is such a scan too.

**Cause.** A scan counted as a query of every row of its tables, and replaced all earlier queries and `RETURNING` clauses.

**Fix.** If a query scans a table once and returns its primary key, the session hashes the keys of the result as it is produced (`postgres/src/session/selections/scanned_keys.rs`).
The scan replaces the earlier reads of those rows only. For all others it counts as an aggregation does.

**Cost.** Up to 1,024 hashes for each of a session's last 32 such scans. A pooled connection that sets a row without a query now has a conflict if it has selected that
row before another's write, also if it has scanned other rows since.

**Open.** A scan that omits the key, or has more rows, still counts for all rows. To add the key to the plan of such a query was not tried.

**Tests.** `test_scanned_keys.py`, whose case `no_key` of `test_lost_update_is_listed_after_a_scan_of_values_of_other_rows` is expected to fail, and
`test_lost_update_is_listed_after_a_scan_that_omits_its_row`.
