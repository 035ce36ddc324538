# A cursor outlived a change of the owner, and a portal its role

**Found by:** an independent test of access (by a model).

**Symptom.** `FETCH` from a cursor `WITH HOLD` returned rows after its table had been given to another role. A suspended portal, which is asyncpg's cursor, returned 99,999 rows after `DROP ROLE`.

**Cause.** A cursor checked the owner in the catalog entry of its `DECLARE`. A portal had no check.

**Fix.** The authorization of a query leaves a `QueryReads`, which cursors and portals keep. `authorize_further_rows` checks it with the present owners before each further part.
`DECLARE` no longer binds its query a second time.

**Cost.** One small allocation for each query, and a check for each `Execute` of a suspended portal. Neither was measured.

**Tests.** `test_fetch_is_denied_after_a_change_of_the_owner` and `test_portal_is_denied_after_drop_role` in `catalog/test_hidden_rows.py`.
