# A backup left no memory for statements

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** On nodes of 256 MiB with 12 partitions each, small queries and a write of 5,000 rows failed with `53200` during a default `rumordb backup`.

**Cause.** Each export reserves 32 MiB, and a node accepted exports until its pool was full.

**Fix.** A semaphore limits a node's exports to half of the pool, and allows at least one. A further export waits for up to 10 s. It then fails with `53200`, which the tool
[retries](backup-competes-with-itself.md).

**Cost.** A small node exports half as many files at a time. The effect on the duration was not measured.

**Test.** `test_queries_and_writes_continue_during_a_backup`.

**Still open.** An independent, model-run test of the fix showed that paused backups keep their share, so that another fails with `53200`. The fix stays, because the old bug failed writes.
`test_backup_succeeds_beside_paused_backups[all_permits]` is expected to fail.
