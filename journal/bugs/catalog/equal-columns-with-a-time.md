# Two runs of ADD COLUMN ... DEFAULT now() added two columns

Found by an independent, model-run test of writes through real clients.

## How it showed

Two overlapping runs of one migration left `created_at` and `created_at_conflict_<id>`, with a `duplicate_column` conflict.

## Cause

The id of a column derives from the value that older rows have in it, and each run had another.

## Fix

If its node has received a column that differs only in that value, a commit adopts it, and moves its own values and indexes to it.

Two columns remain if neither node has the other commit, or if the transaction has altered the column, created a view or written a block with it.
One id with two values is not possible: a replica resolves and exports rows with the value that it has first seen, so replicas would differ. Dropping the
losing column would turn each row that its side has written into a conflict, whereas the second column keeps those values.

An independent, model-run test of rolling upgrades found that the merge removed the duplicate column from each kind of row except the copy of a refreshed one.
No replica applied that commit, nor the later ones of its origin. The match is now exhaustive (`test_refreshed_row_applies_beside_an_equal_column`).

## Cost

None.

## Tests

`test_equal_concurrent_columns_with_a_default_of_now_count_once` and `test_writes_and_indexes_follow_an_equal_column_with_a_default_of_now`.
`test_equal_columns_with_a_default_of_now_count_once_across_a_partition` is expected to fail.
