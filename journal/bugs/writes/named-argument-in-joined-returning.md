# A named argument in RETURNING fails beside FROM or USING

Found by an independent, model-run test of clients, and reproduced against PostgreSQL 15.

**How it shows.** `RETURNING make_interval(days => amount)` fails with `42703` for the column `days`.

**Cause.** The parser stores the name as an identifier, which `joined_columns.rs` took for a column of another table.

**Fix.** It skips the names of arguments.

**Cost.** None.

**Test.** In `writes/test_returning.py`: `test_returning_of_a_joined_write_has_a_named_argument`.
