# A cut-off node refused a price list

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** With a `NOT NULL` column that the file lacks, the load failed with 58R01.

**Cause.** The read of the keys was required, to report a key without a row.

**Fix.** If the rows are unreachable, the load writes updates, as `UPDATE` by key does. A key without a row is then a `missing_row`
conflict.

**Tests.** `test_price_list_is_accepted_at_an_isolated_node`.
