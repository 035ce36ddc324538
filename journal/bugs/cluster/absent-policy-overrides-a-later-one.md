# An absent policy overrides the later policy of an older node

Found by an independent, model-run test of renamed tables and upgrades.

**How it showed.** Both sides of an upgrade create a table, and the older one then sets a policy. The upgrade lists that policy as a conflict.

**Cause.** The entry of `build_absent_policy_mutation` (9db21c48) has version 0, like the first `ALTER TABLE` of the older node.

**Fix.** 9db21c48 is undone.

**Test.** `cluster/test_upgrade_ddl.py::test_policy_after_equal_creations_survives_an_upgrade`. It passes before that commit.
