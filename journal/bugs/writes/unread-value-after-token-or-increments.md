# An own token or two increments hid an unread value at a cut-off node

**Found by:** an independent test of conflicts and tokens (by a model).

**Symptom.** One client wrote a value at a cut-off node. Another overwrote it unread and unlisted, if it had set its own token again, or had first incremented the value twice.

**Cause.** A token covers its whole origin, and counted as given. The replay keeps two writers of a value for each origin, so the second increment displaced the first client's commit.

**Fix.** Only the entries that advance the session's token count as given. An unread increment names the session's previous write as a repeated increment, and so replaces that writer, for up to 64 values in a commit.

**Open.** A token that moves to another connection still hides the value, because it does not say which commits of its origin the client has made.

**Tests.** `writes/test_unread_pool_writes.py`, with an expected failure for the open case.
