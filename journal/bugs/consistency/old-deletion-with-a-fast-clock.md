# With one fast clock, an old deletion removed a later insert

## Found by

An independent, model-run test of storage.

## Symptom

A node whose clock was 60 s ahead deleted a row. Twelve seconds later a connection at another node inserted the key again, and the row was not there.

## Cause

A commit's timestamp exceeded those of its token and of its node's own commits, but not those of other visible commits. A plain insert reads nothing, so it was ordered before the deletion.

## Fix

A commit's timestamp also exceeds that of its node's readable frontier.

## Cost

A fast clock now raises the timestamps of all nodes, as it did through any read. Until their clocks catch up, such an insert can be listed as `insert_after_delete`, because
the timestamps do not show the 10 s between the two.

## Tests

`test_insert_overrides_an_old_deletion_of_a_node_with_a_fast_clock`.
