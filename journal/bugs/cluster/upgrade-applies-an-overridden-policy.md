# An upgrade applies a policy that a concurrent creation has overridden

Found by an independent, model-run test of renamed tables and upgrades.

**How it showed.** n0 is upgraded while cut off, and creates a table without a policy. An older node creates it with one. After the upgrade the rows of n0
expire, without a conflict. So do the rows of a data directory in which the policy had lost before 9db21c48.

**Cause.** Since 9db21c48, `choose_policy` ignores a creation without a policy beside an entry of the earlier form. The entry that makes up for
that is written only if `is_upgrading`, which is false while the versions of the peers are unknown.

**Fix.** 9db21c48 is undone.

**Test.** `cluster/test_upgrade_ddl.py::test_table_without_a_policy_keeps_its_rows_after_an_upgrade`. It passes before that commit.
