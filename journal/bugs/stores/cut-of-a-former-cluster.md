# After a restore with the same keys, stores never forward again

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** Every gateway answered that it was recovering and lacked the earlier commits of the store's cut. `rumordb.changes` failed with that `58R01` instead of `72000`.

**Cause.** The cut had a valid signature, but named a base that was lost with the disks. An unknown base counted as a temporary state.

**Fix.** A base is used only once all members have stored it. So a node that is ready, and to which all members have answered, treats a cut or a session token with an unknown base as that of another cluster.
A former cut without a base names origins that the cluster seals, which already worked.

**Rejected.** Deriving the signing key from a nonce of the restore would also invalidate the tokens of the clients that the target cluster already has, and a node without the catalog could verify no token.

**Test.** `test_store_continues_after_a_restore_with_the_same_keys` in `stores/test_restored_clusters.py`.
