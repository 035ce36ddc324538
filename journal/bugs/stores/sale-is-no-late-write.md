# A job that renamed, copied and dropped a table lost the stores' sales

## Found by

An independent test of stores (by a model).

## Symptom

A sale that arrived between the copy and the `DROP TABLE` was in no table, conflict or rejection.

## Cause

The gateway followed the rename, and its commit recorded that it had used the new name.

## Fix

A till uses the published name. While the table has another, the commit records no rename, so the rule of late writes applies. Whether the store has received the rename is irrelevant, because its tills go on selling after the job's copy.

## Cost

If a renamed table stays in use, a `TRUNCATE` or a `DELETE` by a query lists the stores' rows since the rename, up to an `ALTER PUBLICATION` with the new name.

## Tests

`test_rotation_lists_late_sale_of_store`.
