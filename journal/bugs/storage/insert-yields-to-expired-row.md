# An insert yields to an expired row

**Found by** an independent, model-run test of storage.

**Symptom.** A role without `UPDATE` inserted the key of an expired row whose time had once been changed. The insert was acknowledged, and became a `skipped_insert`.

**Cause.** The operations of such a row stay for one more period. The replay removed the row before an insert only if that had seen the expiry, and a blind insert has
seen only its token.

**Fix.** `ON CONFLICT DO NOTHING` and the insert of such a role follow each expiry that has not seen them, as an upsert does. Each expiry now stores the version of
its rule, in the byte that held a flag, so stored expiries keep their effect.

**Cost.** The new version, which manifest version 4 covers. The model of the random storage test had the old rule, and now has the new one.

**Test.** `test_insert_without_update_privilege_does_not_yield_to_an_expired_row`.
