# The reused key of an expired row

**Found by** an independent, model-run test of storage. Its random load met the bug in 5 of 14 runs.

**Symptom.** A key was inserted again after its updated row had expired and was discarded. A lookup then missed the row, a second upsert
doubled it, and a `DELETE` left it. An `UPDATE` of that key together with another one ended every replica, again at each restart.

**Cause.** Each segment is rewritten by its own share of expired rows. So all operations of a key could be gone while its resolved row stayed,
hidden by its time but not masked. The search for repeated keys did not probe resolved rows, so the new insert counted as the key's first, and
the key had two unmasked rows. `find_current_rows` counted rows instead of keys, and so also stopped before it had found other keys of its batch.

**Fix.** In a table with expiries, the search also probes the resolved rows. `find_current_rows` counts keys.

**Repair.** The early stop could give any key of the table a wrong resolved row, so flagging only the reused keys would not do. The manifest now has version 4. For an
older one, each table that has removed operations and has an expiry discards its resolved rows and summaries at start-up, and replays all keys
with more than one operation. The operations are intact, with one exception: an insert that lacked its flag was removed by its own time, also if
an update had raised the row's time. No repair can bring that row back.

**Cost.** That replay, once. Inserts into a table with expiries and updates probe more segments. Neither was measured.

**Tests.** `reused_key_has_one_row_although_its_expired_row_outlasts_its_operations`, `test_reused_key_of_an_expired_row_has_exactly_one_row`,
`test_update_of_a_reused_key_ends_no_node`, and `storage/test_reused_keys.py`, whose directories commit 629d09a has written.
`test_table_with_retention_matches_the_model` fails on that commit with seed 0.
