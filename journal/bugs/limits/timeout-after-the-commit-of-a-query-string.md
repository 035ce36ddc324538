# A query string failed with 57014 after its commit

**Found by** an independent, model-run test, as a lead. A regression test then reproduced it.

**Symptom.** `INSERT ...; SHOW rumordb.session_token` failed with `57014` if its commit took longer than `statement_timeout`. The row was stored, so a retry wrote it twice.

**Cause.** The commit runs within the timeout of the `SHOW`, whose next step then found the deadline passed.

**Fix.** After that commit, the `SHOW` ignores the timeout and cancel requests. `VACUUM` and `CALL rumordb.wait_until_visible()` can wait for long, so they stay
cancellable, and their error says that the preceding statements are committed.

**Cost.** None.

**Test.** `test_timeout_does_not_fail_a_query_string_after_its_commit`.

The `57014` of a final `VACUUM` or `wait_until_visible` breaks no promise: the commit is whole and durable, and the error says so. `docs/sql.md` wrongly said that
they ignore timeouts too. `test_cancelled_vacuum_reports_the_commit_of_its_query_string` checks the error.
