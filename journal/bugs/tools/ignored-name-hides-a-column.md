# `--ignore-column` drops a field that names a column exactly

**Found by** an independent, model-run test of recent fixes.

**How it shows.** A load of two files has `--ignore-column 'Price %'`. Both have the field `price`, and only the first has `Price %`. The load succeeds, and stores NULL as the price of the second file's rows.

**Cause.** Since 21b62b9e, `Table::map_fields` compares an ignored name without case and punctuation in each file that lacks it. That match also wins over a field's exact match with a column.

**Fix.** An ignored name may differ from a field only in case and word separators, or be the exact name of the field's column. Other punctuation counts. No cost.

**Test.** `test_load_stores_a_column_beside_a_similar_ignored_name`.
