# An upgrade removes a retention policy that was in force

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A table was created concurrently with and without a policy, and the policy applied. After the upgrade the table had none, and a `concurrent_alteration` conflict listed it. Expired rows did not return.

**Cause.** `PolicyChanges::choose_policy` applies the [rule for concurrent creations](../storage/policy-of-a-concurrent-create-table.md) to the entries of earlier releases too.

**Tried and undone (9db21c48).** 629d09a writes a policy as `SetRetention`, and later releases as `ReplaceRetention`, so the rule was applied only to the latter. During an upgrade,
a creation without a policy wrote an empty `SetRetention`. An independent, model-run test of that fix lost rows without a conflict: a node that is upgraded while cut off
cannot know of the upgrade, so the older node's policy expired its rows. A table whose policy this bug had removed also got it back, and lost its old rows.
A missing policy with a conflict is the lesser harm, so the bug is open.

**Tests.** `test_upgrade_keeps_the_policy_of_equal_concurrent_creations` in `cluster/test_upgrade_ddl.py`, and `test_creation_without_a_policy_keeps_its_rows_during_an_upgrade`.
