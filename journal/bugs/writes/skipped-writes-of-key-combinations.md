# A conditional update stores a skipped write for each absent key

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A client without a token has written at a cut-off node. At another node, its `UPDATE ... WHERE store IN (...) AND item IN (...) AND quantity < 5` matches 1,000 rows.
It fails with `53200` at 256 MiB, or with `54000` if it assigns 1 kB. At 512 MiB, lists of 900 took 1 to 8 s and 393 MiB, instead of under 0.1 s and 24 MiB.
It began with commit b5b4675b. Without the condition on `quantity`, the `53200` is older than that commit.

**Cause**, by reading. `modify_by_scan` in `session/modify.rs` adds an `Operation::Skip` for each of up to 1,000,000 listed keys without a row. Each counts with its assignments.

**Fix.** A scan looks up at most 16,384 keys, and stores its skipped writes only if they take at most 4 MiB. Beyond either limit it only gets the notice, as before that commit.
The same limits apply to the second query of a statement by key, whose conflicts then lack the computed values.

**Still open.** A statement with nothing but key lists stores a skipped write for each absent combination.

**Test.** `test_conditional_update_of_two_key_lists_succeeds_during_an_outage` in `writes/test_isolated_writes.py`.
