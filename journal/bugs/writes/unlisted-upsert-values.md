# The inserted values of a concurrent upsert were not listed

Found by an independent, model-run test of replication and storage.

**How it showed.** On both sides of a partition, `INSERT ... ON CONFLICT DO UPDATE` found no row and inserted one, which its client read.
After the heal, the later statement's values in the columns outside its `SET` were neither in the table nor in `system.conflicts`.
With `SET id = excluded.id` that was its whole row. This broke `Conflicts`.

**Cause.** A stored upsert did not say whether its statement had found a row. The replay applied it as an update, and compared only the assigned columns.

**Fix.** An upsert stores its *branch*: `Insert`, `Update`, or `Unknown` if it could not read. The rows do not depend on it.
`storage/src/conflicts/upserts.rs` lists what is lost when the replay takes the other branch. For `Insert` that is a `skipped_insert` with each
inserted value that the row has neither before nor after the assignments. Incremented columns and NULLs are not listed, so counters and upserts of
different columns have no conflict. `Unknown` counts as `Insert` if the row's insert is concurrent by the rule for deletions, is of another node, and no
earlier upsert of the same node has met the row. So a cut-off store lists a new key once, and an old key never.

Comparing the dependencies with the row's inserter needs no new operation. It was rejected by reasoning: each further upsert of a cut-off node
would be listed, and it cannot fix the upserts beside [`TRUNCATE`](../catalog/upsert-beside-truncate.md) or an [expiry](../storage/late-upsert-has-no-conflict.md).

**Cost.** One more byte for each upsert, and a new kind of stored operation: peer protocol 6, data directory 4, storage log 5, commit log entry 4.
Earlier upserts replay as before. A summary flags the key of each such upsert without comparing values, so `system.conflicts` replays the keys that
an unread upsert has written, unless it increments all their other columns. That was not measured.

**Tests.** `test_inserted_value_of_an_upsert_is_stored_or_listed`, `writes/test_upsert_conflicts.py`, and the random histories of the storage tests, whose model has the rule.
