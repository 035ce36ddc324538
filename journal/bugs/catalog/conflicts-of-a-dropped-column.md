# A change of a column's type removed its conflicts

Found by two independent, model-run tests, of clients and of the core.

## How it showed

Two concurrent updates left a `concurrent_update`. After the documented copy of that column to another type, `system.conflicts` was empty. `TRUNCATE` and
`DROP TABLE` also removed the table's conflicts, which no document said.

## Cause

Every conflict omitted the dropped columns, so that a later insert of an equal row would not differ in them.

## Fix

A conflict keeps a dropped column if the `DROP COLUMN` has seen the write that caused it.

An independent, model-run test of this fix found a whole row with the name twice, for the dropped column and its successor, so JSON parsers read NULL. Of the
columns with one name, a conflict now omits those with only missing values. If several remain, a dropped one is `<name>_dropped_<id>`.

For `TRUNCATE` and `DROP TABLE`, see [conflicts-removed-by-a-reload.md](conflicts-removed-by-a-reload.md).

## Cost

A superuser can read those values of a dropped column until the conflict is deleted. Conflicts that earlier releases hid appear again.

## Tests

`test_conflict_stays_after_a_change_of_the_column_type` and `test_lost_row_has_each_column_name_once_after_a_change_of_the_type`.
