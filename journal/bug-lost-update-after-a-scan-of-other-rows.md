# A scan of other rows hid a lost update

**Found by.** An independent, model-run test of clients.

**Symptom.** A connection selected row 1, another changed it, and the first ran `SELECT * FROM stock WHERE id > 1` and then set row 1. The other value was in no conflict.
An ORM's `WHERE id = 2 LIMIT 21` is such a scan too.

**Cause.** A scan counted as a query of every row of its tables, and replaced all earlier queries and `RETURNING` clauses.

**Fix.** If a query scans a table once and returns its primary key, the session hashes the keys of the result as it is produced (`postgres/src/session/selections/scanned_keys.rs`).
The scan replaces the earlier reads of those rows only. For all others it counts as an aggregation does.

A result without the key, or with over 1,024 rows, does not name its rows. The session keeps the conjuncts of such a scan that read only its table's row (`scan_conditions.rs`), and for a small
result the hashes of its plain columns. Before it overwrites a row that another query may have selected, it reads that row at the cut of the scan (`omitted_rows.rs`). The scan has omitted the row if
that fails the condition or has other values than each result row. If the read or the condition fails, the scan counts for the row. To add the key to the query's plan was rejected by reasoning: it can change
the plan, and so the order of a result.

**Cost.** Such a write reads its rows once or twice more, or once for each scan if they have changed between the scans. It tests up to 1,024 rows. A scan keeps up to 32 KiB of conditions. Up to 1,024 hashes for each of a session's last 32 such scans. A pooled connection that sets a row without a query now has a conflict if it has selected that
row before another's write, also if it has scanned other rows since.

**Open.** A scan still counts for a row that only its `LIMIT`, a join or a subquery omits, if it has over 1,024 rows, or lacks the key and returns equal or only computed values. So does a query that scans
the table twice. Nothing further was tried.

**Tests.** `test_scanned_keys.py`, of which two cases of `test_lost_update_is_listed_after_a_scan_whose_limit_omits_its_row` are expected to fail, and
`test_lost_update_is_listed_after_a_scan_that_omits_its_row`.
