# One statement overflowed the stack of a node

## Symptom

Found by an independent, model-run test of access control and overload. A comparison of rows with 150,000 fields, `(1).a.a.a...`,
60,000 `UNPIVOT` clauses, or a long sum of a column called `when` inside `CASE` ended the process.

## Cause

The depth of a statement was estimated from its tokens, which do not tell a keyword from a name. The binder also turns some flat
lists into deep trees.

## Fix

The parser's dialect measures the real depth of the left operand at each infix operator. `PIVOT` and `UNPIVOT` count as relations.
A row has at most 1,664 fields and `json_build_object` 100 arguments, as in PostgreSQL, and a chain of fields and subscripts 50.

## What failed

Treating a word after a period as a name is not enough: the parser also accepts a bare `when` as a column, a type or a collation.

## Cost

Each operator walks the left edge of its operand, which is at most 700 nodes.

## Tests

`test_deep_statement_does_not_overflow_stack`, `test_keyword_used_as_name_does_not_hide_deep_expression`.
