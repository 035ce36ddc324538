# A wide NUMERIC of a dimension matched by its low 64 bits

Found by seed 93303 of the random queries, at 600 queries.

**How it shows.** In `sales JOIN items ... JOIN bands USING (amount)`, where `items.amount` has more than 18 digits, an amount whose unscaled value exceeds 64 bits
joined as its low 64 bits. So -9223372036854775808.0000 matched 0, and did not match itself. Release 0.2 has the same code.

**Cause.** `chain_keys` (`fusion/src/lookup/entries.rs`) finds the distinct keys of a lookup among the outputs of an earlier one. Its hash table compares 64 bits.
The other users of that table get keys that the compiler has interned if their type is wider, but an output of a lookup keeps its 128-bit integers.

**Fix.** Such keys are computed from the rows, which interns them. The type decides that, not the values.

**Test.** `test_wide_numeric_of_a_dimension_is_a_whole_join_key` in `sql/test_joins.py`.
