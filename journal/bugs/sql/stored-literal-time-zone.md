# Some literals of a view changed with the time zone of its reader

## Symptom

Found by an independent, model-run comparison of query results with PostgreSQL 15. A TIMESTAMPTZ in an array literal, in dollar
quotes or in `U&'...'` was another instant in each session, also in a default or a `CHECK`. `'...'::text::timestamptz` was fixed
although PostgreSQL evaluates it in each session.

## Cause

A definition is stored as text. Only single-quoted scalar literals were given an offset, whether or not they already had a type.

## Fix

All forms of literals and the elements of array literals get the offset, if they are untyped. Definitions that are already stored
do not record their zone, and stay as they are.

A prepared statement reads its literals in the zone of each execution. That was left: PostgreSQL 15 uses the zone of its last analysis of
the statement, and repeats that at any invalidation. After `SET TIME ZONE` it returned the old zone's row, and after an `ANALYZE` the same row as rumordb.

## Cost

None.

## Tests

`test_view_literal_keeps_time_zone_of_creation`, `ambiguous_forms.slt`.
