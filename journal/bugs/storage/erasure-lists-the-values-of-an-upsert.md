# An erasure lists a row that never existed

**Found by** an independent, model-run test of recent fixes.

**Symptom.** A connection selects a row, another session updates it with an upsert, and the first deletes it. After a `VACUUM` the upsert is a `missing_row`, as
`docs/erasure.md` says, and also a `concurrent_delete` with its `VALUES`. Later increments are added to those.

**Cause**, by reading. The erasure removes the row's insert, so the replay of the upsert inserts its row, which the deletion then removes.

**Test.** `test_erasure_lists_only_the_assignment_of_a_concurrent_write` in `storage/test_erasure.py`.

**Fixed later** by [the erasure of unseen writes](../../design/erasure-of-unseen-writes.md).
