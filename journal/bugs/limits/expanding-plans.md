# Small queries took gigabytes while they were planned

## Symptom

Found by an independent, model-run test of access control and overload. A chain of 15 `WITH` queries that each use their column
three times, or `coalesce` nested 24 deep, took a node past twice its memory limit.

## Cause

Rules substitute the definition of a column for each of its uses. The report suspected the fused scan, which already had a bound.
Stack samples showed `inline_projections` and DataFusion's `EliminateOuterJoin` instead. DataFusion also rewrites `coalesce` into
a `CASE` that has each operand twice.

## Fix

The binder computes the size that each column would have after substitution, and puts a fence where an expression would grow by
more than 5,000 operations. That bounds all rules at once. Directly nested `coalesce` calls are flattened, and others count twice
toward the limit of 100,000 operations. Decorrelation may build at most 5,000 operators.

## Cost

Such a chain is not fused into one scan. A chain of 60 steps took 0.06 s and 23 MiB on one node.

## Tests

`test_chain_of_projections_stays_within_memory_limit`, `test_nested_coalesce_stays_within_memory_limit`,
`test_long_chains_of_common_tables_return_their_answers`.
