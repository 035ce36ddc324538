# A first grant is refused after a revocation

**Found by** an independent, model-run test of the [exemption of grants](grant-refused-after-its-revocation.md).

**Symptom.** On a node of 256 MiB, a script runs `REVOKE ALL` for 1,400 roles and then grants table by table. In its second run, the `GRANT` on a new table fails with `54000`, and the script stops with the other tables revoked. A script that replaces a grant to `PUBLIC` on eight tables fails in its first run. Both worked before the limit of grants.

**Cause.** `check_grant_size` counts revocations of privileges that were never granted, but `is_revoked` in `catalog/access.rs` exempts only privileges that were.

**Fix.** `is_revoked` holds after any revocation.

**Cost.** The limit does not bound a script that revokes first.

**Tests.** `test_privilege_script_keeps_the_access_of_its_roles_beside_a_new_table` and `test_privilege_script_replaces_a_grant_to_public` in `catalog/test_grants.py`.
