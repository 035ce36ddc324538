# A date plus an untyped number added seconds

**Found by** an independent test of clients (by a model).

**Symptom.** `UPDATE orders SET due_date = due_date + $1` with the untyped text `7` succeeded, and left the date unchanged. PostgreSQL fails with `42725`.

**Cause.** The binder took any untyped operand of `+` beside a date or a time for an interval, in which a plain number counts seconds.

**Fix.** Beside a date, an untyped parameter or an untyped literal that is a number fails with `42725`. A parameter gets its type before its value is known, so each is refused.

**Cost.** Such a statement needs a cast. A literal such as `'1 day'` stays an interval, although PostgreSQL refuses it, so that the correct definitions keep working.

**Test.** `sql/test_untyped_day_counts.py`.

**A regression.** A later independent test (by a model) found that a definition of release 465115b8 with such a literal failed after the upgrade. No write to a table with such a `CHECK` succeeded, and a `CHECK` cannot be dropped.
The parsers of stored text now mark these literals, and the binder reads a marked one as an interval again. Reading it as days would change the recorded column types of views.
That fix first missed the spelling `OPERATOR(pg_catalog.+)`, as a further independent test (by a model) showed.

**What remains.** A new definition is checked in its stored form, so it adds seconds too. Its refusal would also fail the restore of an earlier backup. `sql/test_untyped_day_counts.py` has the expected failure.
