# One revoked privilege exempts a large grant

**Found by** an independent, model-run test of the [exemption of grants](grant-refused-after-its-revocation.md).

**Symptom.** After one privilege of one role is revoked, a `GRANT` of 78,400 privileges that includes it takes a node of 256 MiB to over 400 MiB, on three nodes. Without the revocation it fails with `54000`.

**Cause.** `build_privilege_changes` in `session/roles.rs` skips the limit for the whole statement if any of its privileges is revoked.

**Fix.** Open. The exemption is deliberate: to refuse that statement would lock its roles out. No other fix was tried.

**Tests.** `test_large_grant_with_one_revoked_privilege_stays_within_the_memory_limit` in `catalog/test_grants.py`.
