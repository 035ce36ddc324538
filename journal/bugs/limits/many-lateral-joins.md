# Eight lateral joins failed with 54001

## Symptom

Found by an independent, model-run test of query results. Commit 629d09a fails on the same queries.

## Cause

The domain of a subquery copies the whole left input, so each lateral join doubled or tripled the plan.

## Fix

The domain skips the joins that keep all rows of the input with the outer columns: left joins, and lateral aggregates without keys.
Other joins stay, because they can remove the values on which the subquery would fail. A chain in which each subquery reads the
previous one still doubles, and reaches the documented limit of 5,000 operators at nine joins.

## Cost

None.

## Tests

`boundary_cases.slt`.
