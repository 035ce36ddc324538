# An upgrade removes a retention policy that was in force

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A table was created concurrently with and without a policy, and the policy applied. After the upgrade the table had none, and a `concurrent_alteration` conflict listed it. Expired rows did not return.

**Cause.** `PolicyChanges::choose_policy` applies the [rule for concurrent creations](bug-policy-of-a-concurrent-create-table.md) to the entries of earlier releases too.

**Fix.** None was tried. The version of the conflict rule cannot tell the releases apart: 629d09a already writes version 2, and catalog records omit it.

**Test.** `test_upgrade_keeps_the_policy_of_equal_concurrent_creations` in `test_rotation_side_effects.py`.
