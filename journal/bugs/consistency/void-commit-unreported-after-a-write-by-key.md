# After a write by key, a transaction's queries omitted the session's void write

**Found by** independent tests of histories and of connectors (by models).

**Symptom.** `BEGIN; UPDATE ... WHERE id = 1; SELECT ...` returned rows without an insert of the token that had become void, and gave no error.

**Cause.** The token was checked only by the read that fixes the cut, and the read of a write by key skips that check because it must not fail.

**Fix.** Each query checks the token, whether or not the transaction has a cut. `CALL rumordb.wait_until_visible()` checks it too.

**Cost.** None that is measurable: without a seal the check is an empty loop.

**Test.** `test_query_after_a_write_by_key_reports_a_void_write_of_its_session`, `test_read_after_an_update_reports_a_void_commit_of_its_token`
