# Rare queries fail, or lack PostgreSQL's error (open)

## Symptom, cause and fix

Found by model-run comparisons with PostgreSQL 15 and a model-run review of the documents.

| symptom | cause | fix, or what one needs |
| --- | --- | --- |
| `1 / 0` raises no error if no row evaluates it | a constant that fails is left to the execution | PostgreSQL's rules for which branches it folds. Queries that work today would fail |
| a name is not equal to its first 63 bytes | names are not truncated | in a query, a column without an exact match is found by its first 63 bytes. Other names need a migration, because stored catalogs can have longer names that differ only after that |
| a window function before some `IN (subquery)` is `0A000` | the operand would have to move into the subquery | fixed: the operand is a column after the windows. It is computed for all rows, also inside a `CASE` |

## Failed attempt

The binder raised `22012` for a literal divided by zero in the outermost select list and `WHERE`, outside `CASE`, `AND`, `OR` and functions. That also refused
`CREATE VIEW v AS SELECT 1 / 0` and `CREATE TABLE ... WITH NO DATA`, which PostgreSQL accepts, because the binder does not know whether its plan will run. It was removed.

## Cost

None.

## Tests

`test_constant_that_no_row_evaluates_raises_its_error` is expected to fail. The fixes have the cases `long_name` and
`window_before_in` of `test_rare_statement_has_the_result_of_postgresql`.
