# A till's edit failed with 40001 while the local copy was reloaded

## Found by

The history checker, and an independent test of table copies (by a model).

## Symptom

A single increment, or the first edit of a sale, failed with `could not serialize access to table "rumordb_staging.till_counters"`.

## Cause

A statement is planned before it waits for the lock of the local copy, which the end of a reload holds. It then got a snapshot of the new tables for a plan of the dropped ones.
The previous release read those dropped tables, which can lack acknowledged writes. The new lookup of the edited keys at the commit turned that into an error.

## Fix

A statement takes a snapshot only if that has its tables. Otherwise it is planned again.

## Tests

`test_autocommit_increment_succeeds_during_a_reload`, `promises_hold_under_faults`.
