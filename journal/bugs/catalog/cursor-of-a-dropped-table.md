# A cursor returned rows to the former owner of a dropped table

**Found by:** an independent test of the fixes to limits and access (by a model).

**Symptom.** A role declared a cursor `WITH HOLD` on its table. A superuser took the table, which denied `FETCH`, and then dropped it, which allowed `FETCH` again.

**Cause.** The check of further rows used the owner at the `DECLARE` for a table that the catalog no longer has.

A suspended portal of a write with `RETURNING` also returned the rest of its rows after a `REVOKE`, because only the reads of a query were checked again.

**Fix.** The check uses the last owner, which `Catalog::find_last_owner` resolves from the creations and alterations. The catalog keeps those also after a purge.
The target of a write that returns rows counts as one of its reads.

**Wrong guess.** The first fix took the owner from the recycle bin, and assumed that no record exists after a purge.

**Cost.** Each `FETCH` from a dropped table resolves that table again. Pruning the catalog's history must keep the owners of dropped tables while their cursors are open.

**Tests.** `catalog/test_cursors_of_dropped_tables.py`.
