# Open: scans of another table hide a lost update

**Found by** an independent, model-run test of recent fixes. It is a regression of commit e657b0a8.

**Symptom.** A connection reads a row with a scan, and another session updates it. The connection runs 40 scans without keys of another table, counts the rows of the first,
and overwrites the value. No conflict lists it. `docs/guarantees.md` promises that only for the last 32 queries, but it was listed before.

**Cause**, by reading. Each such scan now takes one of the 32 entries of `keyed_scans`, which all tables share. Before, all of one table took one entry of `selections`.
After `remove_oldest_keyed_scan`, the first scan counts as an aggregation, which the count replaces.

**Test.** `test_lost_update_is_listed_after_scans_of_another_table` in `writes/test_scans.py`.
