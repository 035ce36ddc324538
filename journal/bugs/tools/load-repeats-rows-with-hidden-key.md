# A load stored rows twice in a table with DISTRIBUTED BY and no primary key

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** After SIGTERM of a node, 3,000,000 rows were reported and 3,200,000 stored. A second load of some columns failed with 42P10.

**Cause.** `system.columns` marked the distribution columns of a hidden key as the primary key, so the loader took a chunk for safe to
resend.

**Fix.** `is_primary_key` is false for every column of a table with a hidden key.

**Tests.** `test_load_without_primary_key_stores_no_row_twice_after_a_restart`,
`test_second_load_of_some_columns_appends_to_a_table_without_primary_key`.
