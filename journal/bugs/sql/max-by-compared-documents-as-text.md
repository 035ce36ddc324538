# `max_by` broke ties between documents by their text

**Found by:** an independent test of new SQL (by a model).

**Symptom.** Among equal keys, `max_by` of the `jsonb` values 9 and 10 was 9.

**Cause.** The aggregate compared the key and then the stored value, which for a document is its text.

**Fix.** The order key of a document stands between the two.

**Test.** `test_max_by_breaks_ties_by_the_order_of_jsonb` in `sql/test_function_resolution.py`.
