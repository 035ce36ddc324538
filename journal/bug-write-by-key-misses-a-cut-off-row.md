# Open: an `UPDATE` of a row at a single cut-off node does nothing

**Found by.** An independent, model-run test of histories under faults.

**Symptom.** A client without a token inserts a row at a node that is cut off alone. Its `UPDATE` or `DELETE` of that key at another node reports 0 rows, with a notice.
After the heal the row is unchanged, with no conflict.

**Cause.** The mirror answers for the node, which looks like a failed one, so the read succeeds without the row. A key without a row gets no operation.

**Failed attempt.** While only mirrors answered for a node of the client, such a key was written too, and not counted. The write then applied after the heal. An independent,
model-run test showed that this is worse: the application repeats an increment that has reported 0 rows, so it counted twice, with no conflict. A `DELETE` removed another
client's new row, and each update of a key that exists nowhere was listed as `missing_row`. It was undone. To count the key instead would be wrong whenever a node has only failed.

**Left to try.** An operation that never applies, and is listed only if its key has a row that the commit has not seen. That needs a new stored action in the replay, the
summaries, erasure and expiry.

**Tests.** `test_update_of_own_row_at_a_single_cut_off_node_applies_or_is_listed`, which is expected to fail, and `test_update_of_zero_rows_and_its_fallback_upsert_count_once`.
