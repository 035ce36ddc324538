# The default of an omitted column is listed as a lost value

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** Two concurrent upserts of a new key increment different counters with `DEFAULT 0`. Both count, but the later lists the other's column as a `skipped_insert` of 0.
So do `DEFAULT now()` and partial loads, once for each key. It began with commit 2d2df9b9.

**Cause**, by reading. `find_discarded_values` in `storage/src/conflicts/upserts.rs` recognizes an omitted column only by NULL.

**Fix.** An upsert that has found no row stores which columns with a default it omits, and those are not listed. A generated default that `RETURNING` shows,
such as a random id, still is, because the client may rely on it. So is a column that the statement names, also with the keyword `DEFAULT`.

**Cost.** One more stored byte for each upsert, and the ids of those columns if it inserts. An operation takes about 8 more bytes in memory. The formats are those of [the branch](unlisted-upsert-values.md).

**Test.** `test_concurrent_upserts_of_different_counters_do_not_list_defaults` in `writes/test_upserts.py`.
