# A cursor repeated groups after the loss of a node

## Symptom

Found by an independent, model-run test of distributed joins. A result over 16 MiB with a floating-point sum went back to its
first groups after a node was killed. About 30,000 groups arrived twice, and 58R01 came only at the end.

## Cause

The next attempt sent each row whose hash it did not know at once. A sum that differs in its last digit is such a row.

## Fix

The next attempt holds back its new rows until it has reproduced all sent ones, and otherwise fails before it sends any. Resuming
only the plans that the planner knows to be repeatable was rejected: that would also fail each window and `LIMIT` that does
repeat.

## Cost

After a loss, an unordered result can pause until the new attempt has nearly ended. The held rows spill to the coordinator's disk.

## Tests

`test_cursor_returns_no_group_twice_after_node_loss`.
