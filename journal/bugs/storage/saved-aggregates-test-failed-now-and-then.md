# The test of saved aggregates failed now and then

`test_first_query_after_a_crash_only_corrects_the_saved_aggregates` sometimes saw a scan of a whole partition. Commit 8c5d5dde let it repeat the crash up to five times after a hedge or a merge.
A review (by a model) restored the strict form, and it failed in one of 12 runs.

**Cause.** The test's preparation was wrong. Loaded rows stay in the storage log until a checkpoint has their merged segment, so an earlier crash gives them new segments, whose partial aggregates must be built.
The preparation compared the names of the segment files across two crashes, but a file of an undone merge has a name too. In the failed run, segment 8 became segment 12 after the restart.
It also did not wait for the standby replicas, on which a hedge would then scan. That second case did not occur in these runs.

**Fix.** The preparation waits until no log has loaded rows, and until each replica has saved its partial aggregates. The test again allows no scan after any of its three crashes, and passed 32 runs.
