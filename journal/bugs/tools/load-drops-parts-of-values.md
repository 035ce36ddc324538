# The loader silently dropped an offset, a field and a NULL

**Found by:** an independent, model-run test of the operator's tools, as leads.

**Symptom.** `2026-04-03+02` lost its offset in a `TIMESTAMP` column. A Parquet field without a name was skipped. `\N` was stored as text in
a `NOT NULL` column.

**Cause.** The check for an offset assumed a time after the date. The rule for trailing CSV delimiters applied to Parquet too. The check for
NULL markers ran only for nullable columns.

**Fix.** Each is an error that names its option.

**Tests.** `test_value_that_the_column_cannot_hold_is_refused`, `test_parquet_field_without_a_name_is_refused`.
