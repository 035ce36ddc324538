# An increment that met a concurrent NULL neither counted nor was listed

**Found by** an independent test of histories (by a model).

**Symptom.** An upsert added 5 and returned 5. A concurrent insert had set the column to NULL, and no conflict had the amount.

**Cause.** A sum with NULL succeeds, so the replay saw no failure.

**Fix.** An increment of NULL, NaN or an infinity is a `failed_increment` if it has not read that value. An amount that is not finite counts as an
assignment. No row changes.

**Cost.** Two concurrent increments of a NULL that both have read list the later one.

**Test.** `test_upserted_increment_beside_a_concurrent_null_counts_or_is_listed`, `test_increment_beside_a_value_that_is_not_finite_is_listed`
