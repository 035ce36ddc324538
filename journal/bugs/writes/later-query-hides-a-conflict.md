# A query after a write hid the write's conflict

**Found by:** an independent, model-run test of clients.

**Symptom.** `SELECT` 10; another client writes 3; `BEGIN; UPDATE ... = 9; SELECT ...; COMMIT`, as SQLAlchemy's `flush(); refresh()` sends it. The 3 was in no conflict.

**Cause.** The commit chooses the query that its writes are judged against, and took the latest one, which had followed the write.

**Fix.** Once a transaction has overwritten a value that was selected at another cut, its further queries are recorded only after that choice. Dropping them
instead would lose the conflicts of the next transaction. A value from a subquery also no longer counts as computed from the row.

**Cost.** Such a query reads the transaction's buffered keys, while the connection remembers a query of another cut.

**Test.** `test_query_after_a_write_does_not_hide_its_conflict`.
