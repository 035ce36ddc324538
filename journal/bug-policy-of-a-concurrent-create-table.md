# The policy of a concurrent CREATE TABLE expires the rows of a table without one

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** One transaction ran `CREATE TABLE IF NOT EXISTS events (...) WITH (retention_...)`. Before its commit, or across a partition, another connection created
`events` with equal columns and no policy, and inserted an old row. The row expired, and no conflict listed it or the policy. Two different periods merge
correctly: the longer applies. Two runs of `DROP TABLE` and `CREATE TABLE` behave in the same way.

**Cause.** The table's id does not depend on the policy, so the two statements count once. `set_storage_parameters` writes no entry for a table without
parameters, so `PolicyChanges::choose_policy` sees only the other policy.

**Fix.** Open. None has been tried.

**Tests.** `test_policy_of_a_concurrent_create_table_keeps_the_rows_of_a_table_without_policy`.
