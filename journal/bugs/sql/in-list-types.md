# `IN` compared all its elements in one type

## Symptom

Found by an independent, model-run comparison of query results with PostgreSQL 15. `real_column IN (0.1, 1.5)` missed 0.1, so a
`DELETE` with `NOT IN` removed rows that it should keep. `1 <> ALL (ARRAY[(SELECT 1 WHERE false)])` was true instead of NULL.

## Cause

The binder chose one comparison type for the whole list. PostgreSQL converts two or more constants to their common type with the
operand, and compares each other element by itself. DataFusion rewrites a list of one scalar subquery to `IN (subquery)`.

## Fix

The binder follows PostgreSQL's rule, and gives the elements of `ANY (ARRAY[...])` their common type first. A list of one element
is `=`.

The first attempt was compared with PostgreSQL on 2,400 random lists of mixed types. That showed that an untyped operand of `ANY`
needs the common type too, and that DataFusion merges the lists of a TIMESTAMP and a TIMESTAMPTZ literal with equal microseconds.

## Cost

None.

## Tests

`test_in_list_resolves_types_as_postgresql`, `test_delete_keeps_real_values_of_not_in_list`,
`test_array_of_empty_scalar_subquery_holds_null`, `ambiguous_forms.slt`, and a shape of the random queries.
