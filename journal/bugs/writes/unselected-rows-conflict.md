# Unselected rows were listed as conflicts beside a selected one

## Found by

An independent, model-run test of the fixes in [unlisted-lost-update.md](unlisted-lost-update.md).

## Symptom

A new connection inserted a row and selected it in one transaction. Its next transaction updated that row and an older one, whose value was listed as lost.

## Cause

The query counted as one at the session's token, which holds almost nothing on a new connection, and its cut applied to the whole commit. The same mistake showed after
any lookup, if another client changed the unselected row in between.

## Fix

The query counts as one at the cut that is visible at the node. A commit that also overwrites unselected rows takes the query's cut only if a selected value has changed.

## Cost

Such a commit reads its selected rows twice more.

## Test

`test_unselected_rows_do_not_conflict_beside_a_selected_row`.
