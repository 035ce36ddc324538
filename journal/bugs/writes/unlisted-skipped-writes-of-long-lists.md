# A skipped conditional write of many keys is not listed (partly fixed)

**Found by** a model's comparison of `docs/guarantees.md` with the promises.

**Symptom.** A client without a token inserts a row at a cut-off node. At another node, its `UPDATE ... WHERE id IN (...) AND quantity < 5` reports 0 rows, with a notice.
No `skipped_update` lists it if it names over 16,384 keys, or if its keys and values take over 4 MiB, as with 5,000 keys and a value of 1 kB.

**Cause.** `modify_by_scan` stores one skipped write for each listed key without a row, and none beyond those limits.

**Fix.** Above 4 MiB the skipped writes lose their assignments, so their conflicts name only the key and the row.

**Cost.** Such a statement stores up to 4 MiB more during an outage.

**Still open.** Over 16,384 keys, or 4 MiB of keys. Without that limit (commit b5b4675b), an update of two lists of 1,000 values failed with `53200` during an outage.
A fix needs an operation that holds the lists instead of their combinations, which was not tried.

**Test.** `test_skipped_conditional_update_of_a_long_key_list_is_listed` in `writes/test_skipped_writes.py`, whose case `many_keys` is expected to fail.
