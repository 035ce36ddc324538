# A cancelled statement kept its threads busy

## Symptom

Found by an independent, model-run test of access control and overload. After `57014`, a core stayed busy for 11 s to hours with
`id = ANY (ARRAY(SELECT ...))`, `strpos` in a long text, or 40 nested subqueries.

## Cause

An expression over one batch ran in one poll. DataFusion's validation of a plan visits each subquery twice for each level around
it.

## Fix

The loop over the slices of a batch checks the token of its task. After 100 ms it also hands its thread's other tasks to a new
thread, since the cancellation needs one of them to run. The validation has no hook, so the operations of deeply nested subquery
expressions are limited instead.

## Cost

Subquery expressions can be nested about 18 deep, or less if they are large. Subqueries in `FROM` do not count.

## Tests

`test_statement_timeout_frees_query_threads`, `test_cancellation_frees_query_threads_when_all_are_busy`.
