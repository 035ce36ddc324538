# The reader of a view could read the rows that it hides

## Symptom

Found by an independent, model-run test of access control and overload. `SELECT count(*) FROM (SELECT note, row_number() OVER ()
FROM v) e WHERE note::int > 0` quoted a hidden value in its error. So did a plain cast for a role with `SELECT` on the tables but
no `USAGE` on their schema. `salary * 1e28 > 0` failed or not depending on a hidden salary, and `EXPLAIN` printed the result of
the view's subquery. A superuser's view of a system table was refused for its grantee.

## Cause

The barrier was an ordinary `OFFSET 0`, which the optimizer removed in its first pass unless a filter stood directly above it. A
later pass removed the unused window and pushed the filter down. The test for conditions that can fail ignored NUMERIC overflow,
and the decision to add the barrier ignored schemas.

## Fix

Every view with its owner's privileges that can hide rows gets a fence. If the reader cannot read all its tables, by the node's
newest catalog, the fence is a barrier that no rule removes, and only listed operations pass it. `EXPLAIN` of such a query prints
no expressions. An ordinary fence, also a user's `OFFSET 0`, now stays while any condition above it can fail. System tables are
checked against the view's owner.

A fence used to stop all conditions if any column below it could fail. It now traces each column, so a condition on a key still
reaches the scan.

## What failed

A placeholder for the subquery's value in `EXPLAIN` was rejected before it was built: the optimizer folds the value into other
constants.

## Cost

Joins and aggregates of a restricted reader are not fused with the scan inside a view that filters or joins. For every reader, a
condition that can fail runs above such a view and not in its scan. Neither was measured.

## Tests

`catalog/test_view_barriers.py`, and the tests of views in `limits/test_memory.py`.
