# `FROM name *` was a syntax error

## Symptom

Found by a model-run comparison with PostgreSQL 15. The `*` that includes a table's descendants failed with `42601`.

## Cause

The parser does not know it.

## Fix

It has no effect without inheritance, so the token is removed after each table name. Only the `FROM` of a statement starts a list of tables, because
in `substring(s FROM a * -1)` and `IS DISTINCT FROM a * -1` the same tokens are a product.

## Cost

One more pass over the tokens.

## Tests

`rare_syntax.slt`, `test_rare_statement_has_the_result_of_postgresql`.
