# An IN list took a correlated subquery for a constant

**Found by:** an independent, model-run test of the fixes of query results.

**Symptom.** `real_column IN (0.1, (correlated subquery))` matched rows that PostgreSQL does not. The fix of `IN` lists had introduced that.

**Cause.** The test for column references missed a subquery's outer references.

**Fix.** A scalar subquery with such references is compared on its own.

**Tests.** `test_correlated_subquery_in_a_list_is_not_a_constant`.
