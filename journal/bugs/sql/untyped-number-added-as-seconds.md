# A date plus an untyped number added seconds

**Found by** an independent test of clients (by a model).

**Symptom.** `UPDATE orders SET due_date = due_date + $1` with the untyped text `7` succeeded, and left the date unchanged. PostgreSQL fails with `42725`.

**Cause.** The binder took any untyped operand of `+` beside a date or a time for an interval, in which a plain number counts seconds.

**Fix.** Beside a date, an untyped parameter or an untyped literal that is a number fails with `42725`. A parameter gets its type before its value is known, so each is refused.

**Cost.** Such a statement, or a stored definition with such a literal, needs a cast. A literal such as `'1 day'` stays an interval, although PostgreSQL refuses it, so that the correct definitions keep working.

**Test.** `sql/test_untyped_day_counts.py`.
