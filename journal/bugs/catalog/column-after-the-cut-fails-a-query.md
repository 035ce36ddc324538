# A column that was added after the cut failed a query

**Found by.** An independent test of storage (by a model).

**Symptom.** A transaction repeated a join, and got `42702` because another session had added a column with the same name.

**Cause.** A statement is first planned on the newest catalog, and was planned again at its cut only after an unknown name.

**Fix.** It is also planned again after the errors of ambiguous names and mismatched types, if the catalog has DDL that the cut lacks.

**Test.** `test_open_transaction_reads_the_columns_at_its_cut` in `tests/system/catalog/test_reads_after_renames.py`.
