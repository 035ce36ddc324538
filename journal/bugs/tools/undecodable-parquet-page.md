# An undecodable Parquet page stopped a load after it had committed rows

**Found by:** an independent test of the assumptions about other software (by a model).

**Symptom.** A damaged page without a checksum passed the first pass.

**Cause.** That pass skipped each column whose type and statistics proved its values valid.

**Fix.** It decodes every column, and `is_proven_valid` is deleted.

**Cost.** Such columns are decoded twice. The time was not measured.

**Tests.** `test_undecodable_parquet_page_leaves_the_table_unchanged`.
