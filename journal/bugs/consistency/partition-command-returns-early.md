# `cluster partition` returned before the traffic was blocked

**Found by:** a model-run regression test that failed once.

**Symptom.** An insert right after the command crossed the partition.

**Cause.** By reading: the command only sent SIGUSR1.

**Fix.** It creates a marker file for each node, which the node removes once it has applied its list, and waits for that for up to 0.5 s.

**Tests.** The race has no deterministic test. `test_notice_names_the_start_of_a_partition_after_a_restart` met it.
