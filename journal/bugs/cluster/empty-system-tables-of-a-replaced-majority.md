# `system.tables` was empty at a replaced majority

**Found by.** An independent, model-run test of the same fix for `pg_tables`.

**Symptom.** At nodes with empty disks that reached no node with the catalog, `system.tables` and `system.columns` had no rows.

**Cause.** Only the tables of `pg_catalog` and `information_schema` checked that the node has received a catalog.

**Fix.** These two and `system.expiries` make the same check, and fail with `58R01`. It costs nothing.

**Test.** `test_replaced_majority_does_not_list_an_empty_catalog`.
