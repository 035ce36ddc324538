# A test of unread upserts raced with the visibility of a commit

**Found by** a run of the tests on an overloaded machine (by a model). `test_each_unread_upsert_is_listed_and_all_increments_count` failed in 1 of 12 runs on two cores.

**Cause.** The test was wrong. It needs two upserts at one node that have not seen each other. But the second was its connection's first commit, which [has seen](../../../docs/conflicts.md#what-a-write-has-seen)
all that is visible at its node. With a pause of 2 s before that commit, the test failed in each run.

**Fix.** That connection commits once before. The assertions are unchanged, and the test passes with the pause too.
