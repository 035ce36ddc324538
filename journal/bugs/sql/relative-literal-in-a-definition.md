# A view evaluated the literal `'now'` at each read

**Found by:** an independent test of query results (by a model).

**Symptom.** A view with `sold_at <= 'now'` showed later rows. PostgreSQL stores the time of the definition.

**Cause.** A definition is stored as text, and the binder turns that literal into `now()`.

**Fix.** The binder records such literals, and a view, a default, a `CHECK` and the parsed parts of a function refuse them with `0A000`. The cast of a typed text, and a function's string body, read the time at each use, as in PostgreSQL.

**Rejected.** Storing the time, as PostgreSQL does, would silently freeze each such view at its next `CREATE OR REPLACE`, and make equal concurrent definitions differ.

**Failed.** The first version refused a view with the label `'today'` that called a function with the date `'today'` in its string body. The literals of such a body are no longer recorded.

**Follow-up.** An independent test of the fix (by a model) found two more errors. The elements of an array literal such as `'{today}'` were not compared with the recorded literals; now they are.
A view with the label `'today'` was refused if it read an older view with the date `'today'`, because the binder records texts and not their origin. After a match, the definition is now bound again with its own
literals in an unused letter case, and only those count.

**Cost.** A script that creates such a definition must use `now()` or `current_date`. Stored definitions keep their meaning, also in a restore.

**Regression.** An independent test of this fix (by a model) found that `CREATE FUNCTION` refused the text `'today'` if its body called an older function with that date. It binds a call and not the body's
syntax tree, so it has no second binding. The binder now records no literal of a function that another function calls, in its body or in its defaults. The arguments of that call still count.

**Tests.** `sql/test_relative_time_literals.py` and `sql/test_relative_words_in_function_bodies.py`.
