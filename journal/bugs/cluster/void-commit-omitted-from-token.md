# A session was not told of a void commit

**Found by.** A model's review of a changed test, which had begun to wait for the seal, and then a scenario of the simulator.

**Symptom.** A session with a lost commit in its token kept writing at another node. If the seal arrived there during one of those writes, its later queries
omitted the commit without an error.

**Cause.** A receipt kept a void commit only if that was void when its batch began. All others were removed, because they could be inherited from other sessions.

**Fix.** An origin drops its void dependencies when it learns of a seal, so a receipt no longer removes any. The changed test no longer waits.

**Cost.** A session whose write is in progress at a seal can get the error for a commit that it has only inherited.

**Test.** `a_token_keeps_a_commit_that_becomes_void_during_a_write`.
