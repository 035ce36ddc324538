# A result of millions of rows failed when another node restarted

## Symptom

Found by an independent, model-run test of rolling restarts. A cursor that had sent 2.5 million rows at a node of 512 MiB failed with
`58R01`. So did one with a floating-point sum or a volatile function.

## Cause

The hashes of the sent rows, by which another attempt omits them, were dropped at an eighth of the query memory.

## Fix

They spill to a temporary file. The next attempt then runs to its end, and its rows are matched with them in passes that fit into memory.

Still open: another attempt cannot reproduce a random value, or the last digit of a floating-point sum. Matching without those columns
would take different rows for the same, and storing the whole result before its first row would delay every such query.

Commit 38146e4 stored up to 1 GiB all the same, and was undone. An independent, model-run test showed that an idle cursor then held that space, so that writes failed with
`53100`. It also missed the ties of `DISTINCT ON`. Another attempt must cancel idle results when disk space is low.

## Cost

Such a result writes 16 bytes for each row to the disk of its node. After a loss, that disk holds the whole result.

## Tests

`test_cursor_continues_after_node_loss_beyond_the_memory_of_its_sent_rows`. Its case `volatile` is expected to fail,
as are `test_nondeterministic_groups_continue_after_node_loss` and `test_cursor_continues_after_a_rolling_restart[distinct_on]`.
