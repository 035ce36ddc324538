# An update of over 1,024 owners can reach another store's concurrent row

## Found by

A reading of the code (by a model).

## Symptom

Two stores insert one key across a network partition. Under a filter without an integer store column, a large `UPDATE` of one changes the other's row.

## Cause

A commit omits the owners that its gateway has checked if one table has more than 1,024.

## Why it is open

The replay decodes the owners for each update, so a larger list needs a cache or another encoding. That was not built.

## Tests

`test_update_of_many_owners_does_not_reach_a_concurrent_row`, an expected failure.
