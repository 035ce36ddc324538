# An upgrade removes a retention policy that was in force

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A table was created concurrently with and without a policy, and the policy applied. After the upgrade the table had none, and a `concurrent_alteration` conflict listed it. Expired rows did not return.

**Cause.** `PolicyChanges::choose_policy` applies the [rule for concurrent creations](bug-policy-of-a-concurrent-create-table.md) to the entries of earlier releases too.

**Fix.** 629d09a writes a policy as `SetRetention`, and later releases as `ReplaceRetention`. The rule now applies only to the latter. That alone would let the policy
of an older node expire the rows of an upgraded node's creation without one. So during an upgrade such a creation writes a `SetRetention` without a policy, which
older nodes accept in a token.

**Cost.** One catalog entry for each table that is created during an upgrade. It also overrides a policy that an older node sets concurrently by `ALTER TABLE`, with a conflict.
A table that has lost its policy through this bug, and has had no change of it since, gets it back. The changelog says how to prevent that.

**Tests.** `test_upgrade_keeps_the_policy_of_equal_concurrent_creations` in `test_rotation_side_effects.py`, and `test_creation_without_a_policy_keeps_its_rows_during_an_upgrade`.
