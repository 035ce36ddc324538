# Two MERGE statements that inserted equal rows counted once

**Found by** an independent test of histories (by a model).

**Symptom.** Two concurrent `MERGE` statements each added 3 to a new key. The quantity was 3, and nothing was listed.

**Cause.** An insert over an equal row counted as a resend, although a second run of that statement would have incremented the row.

**Fix.** A commit names the tables in which its transaction has found a row missing, by `MERGE`, a query by key or a computing `UPDATE`
(`CheckedInserts`). Its inserts there conflict with an equal row.

**Cost.** Such a transaction that is resent before its first run is visible lists a false `duplicate_key`.

**Test.** `test_concurrent_merges_of_a_new_key_count_or_are_listed`, `test_equal_inserts_after_reads_of_no_row_are_listed`
