# Increments and keys depended on their spelling

## Found by

Independent, model-run tests of clients and of error handling.

## Symptom

Of 800 increments through SQLAlchemy on a table with `schema=`, 149 counted, and an isolated node refused its writes by key. `term + make_interval(days => 2)` was
an assignment if the table had a column `days`. An isolated node refused a key of a comparable type, such as a timestamp for a `DATE`.

## Cause

The planner of writes had two rules of its own for what is a column, and neither was the binder's. It accepted only the bare column as the base of a sum, and only
key values of the column's own type.

## Fix

- One function resolves a column, by the binder's rule, and the traversal skips the names of arguments.
- The base of a sum may be inside unary signs, lossless casts, `coalesce` and `CASE`. `coalesce` of a nullable column stays an assignment.
  A first version made it an increment unless the value that it read was NULL. A second test showed that a concurrent NULL then swallowed it without a conflict.
- `Argument::convert_to_key` converts a key as the comparison would, and drops values that equal no key. Where several keys may match (doubles beyond 15 digits, the day
  after clocks go forward), a scan still decides.
- An integer amount need not fit the column's type.
- An `UPDATE` that sets its key to the same value stays by key.

Deciding from DataFusion's bound expression was considered and not built: a write by key is planned once for all parameter types and runs without DataFusion.

## Cost

Under a `CHECK` that is not a range, `schema.table.c + 1` is now refused with `0A000`, as `c + 1` was.

## Tests

`writes/test_increments.py`, `test_concurrent_increments_of_a_qualified_column_all_count`, `test_increment_with_a_named_argument_counts`,
`test_isolated_node_accepts_a_write_that_needs_no_stored_value`.
