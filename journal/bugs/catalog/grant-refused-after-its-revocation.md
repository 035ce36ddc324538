# A repeated privilege script locks its roles out

**Found by** an independent, model-run test of the [limit of grants](grants-exceed-the-memory-limit.md).

**Symptom.** A script runs `REVOKE ALL` and then `GRANT` on ten tables for 1,400 roles. On three nodes of 4,096 MiB, the `GRANT` of its sixth run fails with `54000`, and the roles have no privileges.

**Cause.** `check_grant_size` in `session/catalog_limits.rs` counts every revocation, also of a privilege that the role does not hold, but refuses only grants. The history is never pruned.

**Fix.** A `GRANT` that returns a revoked privilege is exempt from the limit.

**Cost.** As before the limit, the seventh run of that script takes a node past its memory limit. Only a pruned history would prevent both.

**Tests.** `test_repeated_privilege_script_keeps_the_access_of_its_roles` in `catalog/test_grants.py`.
