# The policy of one of two equal creations expired the rows of the other

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Both sides of a partition created a table with equal columns, one with a retention policy and one without. After the heal
the policy expired the old rows of the other side, and no conflict was listed. The same happened with `DROP TABLE` and `CREATE TABLE`.

**Cause.** Equal definitions share a table, and the policy is not part of the definition. A creation without a policy writes no entry for that,
so the catalog saw one change of the policy instead of two concurrent ones.

**Fix.** The catalog's replay records each commit that has created a table. If one of them has set no policy, and no later change has
followed, the table has none. The other policy is a `concurrent_alteration` conflict, as with two `ALTER TABLE` statements.

**Considered, not built.** An entry for "no policy" at each creation would put a policy into the token of nearly every `CREATE TABLE`, which
nodes of release 629d09a refuse. A table id that includes the policy would turn all rows of one side into conflicts.

**Cost.** A commit id in memory for each creation. No format changes. The rule [does not apply](../cluster/upgrade-removes-a-policy.md) to the policies of 629d09a.

**Tests.** `test_policy_of_a_concurrent_create_table_keeps_the_rows_of_a_table_without_policy` and `storage/test_retention_policies.py`.
