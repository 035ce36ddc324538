# An update of over 1,024 owners reached another store's concurrent row

## Found by

A reading of the code (by a model).

## Symptom

Two stores insert one key across a network partition. Under a filter without an integer store column, a large `UPDATE` of one changes the other's row.

## Cause

A commit omitted the owners that its gateway had checked if one table had more than 1,024.

## Fix

The commit names only the compared columns, and each key's stamp has the owners that the gateway has checked for that key, so there is no limit. A stamp's stored form cannot gain a field,
so they are entries of its list of pending overwrites, under an id that no column has. That costs about 10 bytes for each edited row of such a table.

A longer list in the commit was rejected: each partition stores it, and the replay decodes it for each update.

## Tests

`test_update_of_many_owners_does_not_reach_a_concurrent_row`.
