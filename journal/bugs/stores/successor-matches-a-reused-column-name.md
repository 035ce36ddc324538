# A pending sale lands in the wrong column of a table that has taken the name

**Found by:** the first run of `stores/test_random_definitions.py`, with seed 8.

**Symptom.** A store was offline while its table was rotated, and while a column of the new table was renamed and its name was used again. The store's value went into the added column, so its sale failed the filter.

**Cause.** The columns of a table that has taken the name were matched by their names at the arrival of the sale.

**Fix.** They are matched by the names that they had when the table took the name. The catalog keeps the alterations of that moment. A filter finds its columns in the same way.

**Limit.** A backup has only the current names, and a chain of several swaps matches only the first and the last table. `ALTER PUBLICATION` binds the filter again.

**Test.** `test_sale_reaches_the_column_that_had_its_name_at_the_swap` in `stores/test_bound_filters.py`.
