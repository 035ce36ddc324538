# `VACUUM` never returns

**Found by** independent, model-run tests of storage and of membership.

**Symptom.** `VACUUM` ran until `statement_timeout` while a partition had one reachable replica. Once a log held a void commit, every `VACUUM` did, and
the log file with the deleted values stayed for good.

**Cause.** The last loop waited without a deadline until all retired log files were gone. A file goes when all its commits are released. No commit is
released with one replica, and a void one never.

**Fix.** Each node reports its progress, and `VACUUM` returns with a warning when there has been none for 13 s, or for 30 s while segments remain to be
rewritten. A fixed deadline was rejected, because a large erasure takes longer. Truncation copies the void batches of a retired file to the active one, and
drops the file. Releasing them was rejected: those after a damaged frame reach no replica, so the log has their only copy.

**Cost.** Each erasure copies the void commits of a log again. An answer of the peer protocol has changed.

**Tests.** `test_vacuum_returns_while_a_partition_has_one_reachable_replica`, `test_vacuum_warns_while_a_partition_has_one_reachable_replica`,
`test_vacuum_returns_after_commits_have_become_void` and `test_vacuum_ends_after_the_import_of_a_void_commit`.

A later model-run test showed that the copied commits can hold the values of a deleted row, while `VACUUM` reported success. It now warns and names the
nodes (`test_vacuum_erases_the_void_copy_of_a_deleted_row_or_warns`). The values stay until those are replaced.
