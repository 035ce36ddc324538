# A cursor outlived its privileges, and a default could signal connections

## Symptom

Found by an independent, model-run test of access control and overload, as leads. `FETCH` returned rows after `REVOKE` and `DROP
ROLE`. `DEFAULT pg_terminate_backend(1)` was accepted.

## Cause

Only `DECLARE` checked privileges. Defaults are computed by a select list, in which such a call acts with the privileges of the
inserting role.

## Fix

Each `FETCH` checks the privileges of its query. DDL refuses such a default.

## Cost

`DECLARE` binds its query a second time.

## Tests

`test_fetch_needs_privileges_of_its_query`, `test_default_cannot_signal_connections`.
