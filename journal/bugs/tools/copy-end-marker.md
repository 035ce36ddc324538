# COPY stored other rows than PostgreSQL

**Found by:** an independent, model-run test of clients, as a lead. A comparison with PostgreSQL 15.18 on all inputs of up to five special tokens then found three differences.

| format | input | PostgreSQL 15 | before | now |
| --- | --- | --- | --- | --- |
| text | `a\.` at the end of a line | stores `a`, and discards all further lines | stored `a.` | `22P04` |
| text | a backslash and a carriage return at the end of a line | keeps the carriage return | dropped it | keeps it |
| CSV | a last line `\.` without a line ending | stores it | dropped the row | stores it |

**Cause.** `\.` was an ordinary escape. The decoder removed a final carriage return before it read escapes, and could not tell its own final newline from one of the input.

**Fix.** See the table. PostgreSQL's result for the first case was rejected, because it drops rows silently. A backslash as the last byte stays an error, although PostgreSQL ignores it.

**Cost.** A text line with `\.` in its middle now fails, as it does in PostgreSQL.

**Test.** `test_copy_stores_the_rows_of_postgresql_or_fails`.
