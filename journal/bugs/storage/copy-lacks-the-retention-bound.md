# Expired rows returned with a table copy

**Found by.** Independent tests of clients and of storage (by models).

**Symptom.** Rows that had expired during a copy were visible again after its commit. Also without concurrency, a resent insert of an expired row was visible after `VACUUM FULL`.

**Cause.** Expiries belong to one generation, and the copy started without any.

**Fix.** Behind its fence, which also holds back expiries, the commit of a copy repeats the newest bound of each column for the new generation. That expiry spans the times from the bound at the copy's cut, so the rows that have expired since are no conflicts, and older new rows are.

**Cost.** An expiry cannot have seen the rows of its own commit. So a copy that is not staged fails with `55006` if an expiry has committed since its cut, instead of listing the expired rows.

**Test.** `test_expired_rows_do_not_return_with_a_table_copy` and `test_bound_stays_after_a_table_copy_until_a_truncate` in `tests/system/storage/test_retention_beside_ddl.py`.
