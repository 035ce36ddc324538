# A backup that started again could take an earlier cut

**Found by:** an independent, model-run test of the fix that lets a backup start again.

**Symptom.** All nodes crashed during a backup, and a lagging one returned first. The backup succeeded, with warnings, and had none of 1.5 million rows from before its start.

**Cause.** The next cut was the readable cut of any node.

**Fix.** Its session has the token of the previous cut.

**Cost.** The backup fails if no node can read that cut within 2 minutes.

**Test.** `test_successful_backup_holds_the_writes_before_its_start`.
