# An `UPDATE` of a row at a single cut-off node left no trace

**Found by.** An independent, model-run test of histories under faults.

**Symptom.** A client without a token inserted a row at a node that was cut off alone. Its `UPDATE` or `DELETE` of that key at another node reported 0 rows, with a notice.
After the heal the row was unchanged, with no conflict.

**Cause.** The mirror answers for the node, which looks like a failed one, so the read succeeds without the row. A key without a row got no operation.

**Failed attempt.** While only mirrors answered for a node of the client, such a key was written too, and not counted. The write then applied after the heal. An independent,
model-run test showed that this is worse: the application repeats an increment that has reported 0 rows, so it counted twice, with no conflict. A `DELETE` removed another
client's new row, and each update of a key that exists nowhere was listed as `missing_row`. It was undone. To count the key instead would be wrong whenever a node has only failed.

**Fix.** Each listed key without a row gets an `Operation::Skip`, which names the nodes of the notice and never changes a row. The search for conflicts lists it as
`skipped_update` or `skipped_delete` if one of those nodes has inserted the row concurrently. A fast clock puts that insert after the skip in the replay, so the search
keeps the last 16 MiB of a key's skips. A summary only sets its conflict flag, and keeps its encoding. Erasure and expiry treat a skip as an update without assignments.

**Cost.**

- While a node does not answer, a write by key of 0 rows without a token is a commit. Its values stay until a deletion of that key is erased, or the key expires.
- An insert of another client at that node, or one that really was later, makes it a conflict too.
- Peer protocol 5, data directory 3, storage log 4, commit log entry 3.

**Limit.** A statement that finds its rows by a scan has no key to record. Like a `SELECT`, it only gets the notice: see [the proof](../consistency/pool-misses-its-write.md#fix).

**Failed attempt for scans.** The commit "Try listing a skipped scan through a record in each partition" stores the table, the silent nodes and the assigned constants in a replicated internal table.
A partition lists the record if its table has an insert of such a node that has an earlier timestamp and is not in the statement's cut. `test_skipped_update_without_a_key_applies_or_is_listed` then passed,
and 82 other cases of network partitions were unchanged. It was reverted for these reasons. The first is measured, and the others follow from its code.

- Storage cannot evaluate the `WHERE`, and a commit does not name its client. On 6 nodes, 20 updates listed 120 conflicts without a key, although another client had inserted the rows and none of them matched.
- A killed node looks like a cut-off one. So during each failover, every such statement becomes a commit to all nodes, also if it changes no row.
- A record has no end. It stays in each replica, no erasure removes its values, and each later query of `system.conflicts` reads the table's whole commit index for it.
- A silent node with a fast clock still hides the miss. Without the comparison of timestamps, each insert within 10 s of a restart would be a conflict.

A usable version needs a task that resolves each record once the silent nodes have answered: it repeats the `WHERE` on their rows, commits an `Operation::Skip` for each match, and removes the record.
That must store the statement with its role and parameters, and was not built.

**Further conditions and computed values.** An independent, model-run test found that a key with a condition on another column left no conflict, and that `lost_values` lacked a value
from `VALUES` or `CASE`. While a node does not answer, a scan whose condition names its keys now also looks those up, and a statement by key runs its query once more for the missing keys.
The condition on the other column cannot be evaluated, so such a write is listed even if the row would not have matched. Tests: `test_skipped_update_lists_its_value`, `writes/test_skipped_writes.py`.

**Tests.** `test_update_of_own_row_at_a_single_cut_off_node_applies_or_is_listed`, `test_write_that_misses_a_row_at_a_cut_off_node_is_listed`,
`test_update_of_zero_rows_and_its_fallback_upsert_count_once`.
