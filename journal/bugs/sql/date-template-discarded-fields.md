# `to_date` and `to_timestamp` parsed some fields and discarded them

**Found by:** an independent test of clients (by a model).

**Symptom.** `'YYYY-IW'` gave January 1 for every week, `'IYYY-IW Dy'` gave the Monday, and `MS.US` lost the milliseconds.

**Cause.** `combine_fields` chose one convention and ignored the fields of the other. `MS` and `US` shared a key.

**Fix.** As in PostgreSQL, mixed conventions fail with `22007`, a day's name counts in an ISO week, and the fractions add up.

**Tests.** `sql/test_date_template_fields.py`.
