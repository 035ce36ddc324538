# A gateway of the previous release rejected the sales of a renamed table

## Found by

An independent test of stores (by a model).

## Symptom

After a rename and `ALTER PUBLICATION` at an upgraded node, an old gateway rejected them with `42P01`.

## Cause

The old gateway ignores the field that keeps the table's name at the stores.

## Fix

Such a statement fails with `0A000` until all nodes are upgraded. The renamed table stays published meanwhile.

## Tests

`test_sale_arrives_after_alter_publication`.
