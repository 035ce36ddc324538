# A test of a dead coordinator timed out before its fault

**Found by:** one full test run.

**Symptom.** `dead_coordinator_frees_the_other_nodes` waited 60 s for a task of its shuffle to start at each of three nodes. By its backtrace, it had not yet stopped the coordinator.

**Cause.** Unknown. The query may have failed, or moved a task to another replica, because the test does not read its result. It did not repeat in 18 runs, 12 of them at once on two cores.

It also did not repeat in 16 runs whose process was paused for up to 450 ms at random times. By reading, the scheduler gives no task to a node that it suspects or has found slow, so that node's gate would see no arrival.

**Fix.** None. The test is unchanged.

## A later failure

`dead_coordinator_frees_the_other_nodes` failed once more in CI, while it waited for a task at each of the three gates. Forty runs under load or with pauses did not repeat that, so the cause is read from the code.
The scheduler gives no task to a node that it suspects or that a hedge has overtaken, as long as another replica can run it. The test now gives each partition one replica, so each node must run a task. Its checks and timeouts are unchanged.
