# One hung disk stopped all expiry

**Found by** an independent, model-run test of the core.

**Symptom.** While a commit waited for the hung disk of its node, no row of any table expired.

**Cause.** An expiry waits until the acknowledged commits are visible, and counted each mirrored one as acknowledged. This one had reached only its mirror.

**Fix.** For the origins of a node whose disk hangs, only that node's own answer counts. A waiting expiry asks again in each round, because a hang takes 5 s to detect.

**Cost.** That call, while an expiry waits. The answer has a further flag.

**Test.** `test_rows_expire_while_a_commit_waits_for_a_hung_disk`.
