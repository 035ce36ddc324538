# One revoked privilege exempts a large grant

**Found by** an independent, model-run test of the [exemption of grants](grant-refused-after-its-revocation.md).

**Symptom.** After one privilege of one role is revoked, a `GRANT` of 78,400 privileges that includes it takes a node of 256 MiB to over 400 MiB, on three nodes. Without the revocation it fails with `54000`.

**Cause.** `build_privilege_changes` in `session/roles.rs` skipped the limit for the whole statement if any of its privileges was revoked.

**Fix.** Each revoked privilege exempts itself and one more. So a script can restore what it has revoked, also with some new tables or roles, and a `GRANT` adds at most twice
as many entries past the limit as its revocations did.

**Cost.** At the limit, a script that revokes few privileges and then grants over twice as many fails with `54000`. Its roles lack the revoked ones until a `GRANT` of only those.
`REVOKE` still has no limit, because the catalog's history is not pruned.

**Tests.** `test_large_grant_with_one_revoked_privilege_stays_within_the_memory_limit` and `test_grant_at_the_limit_restores_revoked_privileges_and_as_many_new_ones` in `catalog/test_grants.py`.
