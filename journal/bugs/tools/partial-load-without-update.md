# A price list of a role without UPDATE changed nothing

**Found by:** an independent, model-run test of backups and loads, as a lead.

**Symptom.** The load printed "loaded 1 rows" and the price stayed.

**Cause.** `COPY ... (ON_CONFLICT update)` became a plain insert for such a role, which yields to an existing row.

**Fix.** It reads the keys and fails with 42501 at one that has a row. A role with `SELECT` may repeat equal values. For one without it,
that comparison would reveal the values, so its repeated load fails too.

**Tests.** `test_price_list_of_a_role_without_update_is_refused`.
