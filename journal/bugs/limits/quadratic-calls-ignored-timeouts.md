# One call with two long arguments ignored its timeout

**Found by:** an independent test of limits and access (by a model).

**Symptom.** After its client had got `57014`, one call of `&&`, `?|`, `jsonb - text[]`, `btrim`, `strpos` or a global `regexp_replace` kept a query thread for minutes.
Two such statements stopped all queries of a node with two threads.

**Cause.** These calls took the product of the sizes of their arguments, and checked for cancellation only between rows.

**Fix.** The operators of arrays and of `jsonb` use hash sets. `strpos` and the three trimming functions take linear time if their second argument exceeds 64 bytes. They keep their
names, so nodes of two releases can exchange plans. A regular expression checks for cancellation before each pass over a text of more than 256 bytes.

**Cost.** Not timed.

**Not tried.** `to_char` with a template of 20 MB ran 4 s past its timeout, and planning `SELECT DISTINCT *` of 1,500 columns takes 10 s that cannot be cancelled.

**Tests.** `limits/test_quadratic_functions.py`.
