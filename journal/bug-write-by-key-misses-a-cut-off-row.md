# An `UPDATE` of a row at a single cut-off node did nothing

**Found by.** An independent, model-run test of histories under faults.

**Symptom.** A client without a token inserted a row at a node that was cut off alone. Its `UPDATE` or `DELETE` of that key at another node reported 0 rows, and
after the heal the row was unchanged, with no conflict.

**Cause.** The mirror answered for the node, which looks like a failed one, so the read succeeded without the row. A key without a row got no operation.

**Fix.** While only mirrors answer for a node at which the client writes, such a key is written too, unless that node's process is known to have exited. The row count
stays that of the read, with a notice. A value that is invalid for a row is still no error if the key has none.

**Cost.** If the row exists nowhere, an `UPDATE` is listed as `missing_row`. If another client has just inserted it, the write applies although it reported 0 rows,
and what it overwrites is listed. A rule that applies only to the client's own rows would need the client in every stored commit.

**Not covered.** A statement with a condition on other columns runs a query, which cannot know the row. `ON CONFLICT DO NOTHING` still yields to a row that the client has deleted there.
A client's first write at that node is unknown to all others.

**Test.** `test_write_by_key_applies_to_a_row_of_its_client_at_a_single_cut_off_node`.
