# A statement that read no row kept an unreadable `SET LOCAL` token

**Found by:** an independent test of conflicts and tokens (by a model).

**Symptom.** After `SET LOCAL` of a cut-off node's token, a catalog query, `LOCK TABLE`, `complete_until()` or a failed query of conflicts made later clients of the pool fail with `58R01`.

**Cause.** They fix the transaction's cut without reading it, which counted as a use of the token.

**Fix.** `fix_unread_cut` counts as a use only if the node's readable cut covers that cut.

**Tests.** `consistency/test_tokens_after_catalog_queries.py`.
