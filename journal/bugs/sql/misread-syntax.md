# The parser read valid forms differently from PostgreSQL

## Symptom

Found by an independent, model-run comparison of query results with PostgreSQL 15. It found the first four forms. A comparison of
14,000 random chains of operators without parentheses found the fifth, and written probes the others.

| form | was read as |
| --- | --- |
| `trim(LEADING FROM a, b)` | a trim of both sides |
| a string that continues on the next line | a string with an alias |
| `(SELECT ... LIMIT 3) ORDER BY id` | a sort of three arbitrary rows |
| `name 'x'`, `interval(0) '1.6 s'` | a column with an alias; an interval without its precision |
| `2 ^ -1 ^ 2` | `2 ^ ((-1) ^ 2)` |
| `U&"a"` | `u & a` |
| `N'a '` | a TEXT instead of a CHAR |
| `"date" '2026-01-01'` | a column with an alias |
| `ORDER BY - -1` | a constant instead of a position |
| `INSERT ... SELECT 1 ON CONFLICT`, `SELECT 1 WINDOW ...` | the alias `on` or `window`, and then a syntax error |
| `RANGE '1' PRECEDING`, `f(name := 1)` | an interval; a column |

## Cause

`sqlparser` accepts each with another tree, or the binder took the tree literally.

## Fix

The tokens of `trim`, of continued strings and of typed strings are rewritten before parsing. The dialect parses a sign. The
binder merges the clauses after a parenthesized query into it. `interval(n)`, `U&"..."` and an escape in a continued string are
refused with 0A000. So are the valid forms that had failed with 42601: `substring` with `SIMILAR` or with `FOR` before `FROM`,
`E'\xc3'`, and a `CROSS` or `NATURAL` join inside another join. A frame that ends before it starts is empty.

## Cost

None.

## Tests

`test_trim_with_comma_keeps_its_side`, `test_string_literal_continues_after_newline`,
`test_clauses_after_parentheses_belong_to_query`, `ambiguous_forms.slt`, `boundary_cases.slt`.
