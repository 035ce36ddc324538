# A failed transaction kept dropped rows on disk

**Found by** an independent, model-run test of recent fixes.

**Symptom.** An idle connection in an aborted transaction kept each table that was dropped or truncated later on all disks. Expiries and erasures waited too.

**Cause.** An error only marked the transaction. Its cut stayed pinned until `ROLLBACK`, although it could read nothing.

**Fix.** An error releases the pin and the cursors, unless the transaction has a savepoint, after which it can read its cut again. No cost.

**Test.** `test_failed_transaction_keeps_dropped_rows_only_for_a_savepoint`.
