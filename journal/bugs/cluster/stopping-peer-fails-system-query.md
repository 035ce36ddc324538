# A stopping peer failed queries of `system.replicas`

**Found by.** An independent, model-run test of layout changes and lost disks.

**Symptom.** About one SIGTERM in 20 gave `57P01` at another node.

**Cause.** The caller passed on the error of the peer.

**Fix.** That error counts as no answer, for all system tables.

**Cost.** None.

**Test.** `test_rolling_restart_fails_no_query_of_system_replicas`.
