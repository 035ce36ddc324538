# A gateway that had missed DDL wrote a later sale into the former table

## Found by

An independent test of stores (by a model).

## Symptom

The till had seen a `TRUNCATE`, and its next sale was a `dropped_table` conflict. After a rotation, the sale was in both tables.

## Cause

Only a commit with an edit depended on the store's cut.

## Fix

The text of a local copy's cut has a signed suffix with the DDL commits of its tables. A gateway takes no batch of a connection until its catalog has those. Stores treat the text as opaque, and gateways of the previous
release ignore the suffix, so the protocol is unchanged.

A dependency on the whole cut would stop a store that leaves a cut-off gateway until the heal. A majority vote would miss DDL on the minority's side.

## Cost

A few bytes for each origin with such DDL, in each cut of the feed. A store that has seen DDL on one side of a network partition forwards only to that side.

## Tests

`test_sale_after_truncate_applies_at_gateway_that_missed_it`, `test_sale_waits_for_a_gateway_with_the_table_that_its_till_has_seen`.
