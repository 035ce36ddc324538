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

**Regressions of that fix.** An independent, model-run test of writes found three, all repaired (`writes/test_scans.py`).

- At a node that was just cut off, each `UPDATE` of a transaction waited 0.35 s for that read. It is now skipped after the statement's own read has timed out.
- The condition was applied to the stored row, although the scan had seen its transaction's own increment, so a false conflict was listed. A scan that follows a write of its table in the transaction
  now excludes rows only by their keys, as before the fix.
- Scans without keys filled the 32 entries that all tables shared, and evicted the scan that had read the row. The limit now applies to each table, with 128 in all. The scans that follow a write of
  their transaction had the same fault, and have the same limits.

**Cost.** Such a write reads its rows once or twice more, or once for each scan if they have changed between the scans. It tests up to 1,024 rows. A scan keeps up to 32 KiB of conditions. Up to 1,024 hashes for each of a session's last 32 such scans of a table, and of 128 in all. A pooled connection that sets a row without a query now has a conflict if it has selected that
row before another's write, also if it has scanned other rows since.

**Open.** A scan still counts for a row that only its `LIMIT`, a join or a subquery omits, if it has over 1,024 rows, or lacks the key and returns equal or only computed values. So does a query that scans
the table twice, and a scan without the key or of over 1,024 rows after its transaction's write of the table. Nothing further was tried.

**Tests.** `writes/test_scans.py`, of which two cases of `test_lost_update_is_listed_after_a_scan_whose_limit_omits_its_row` are expected to fail, `test_lost_update_is_listed_after_a_scan_that_follows_a_write_of_its_table`, of which one is, and
`test_lost_update_is_listed_after_a_scan_that_omits_its_row`.
