# RETURNING fails for a table with a column named "row index"

**Finder.** An independent, model-run test of the fixes of query results, against PostgreSQL 15. It is a regression of those fixes.

**How it shows.** Any expression in `RETURNING` fails with `42701`.

**Cause.** From reading: `build_row_input` appends `ROW_INDEX_COLUMN`, which has that name.

**Fix.** The internal column is named `"rumordb row index"`.

**Cost.** A user column with that name still collides.

**Test.** In `writes/test_returning.py`: `test_returning_has_an_expression_beside_any_column_name`.
