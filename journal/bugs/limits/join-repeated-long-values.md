# A join repeated the long values of a small table for a whole vector

**Found by:** an independent test of limits and access (by a model).

**Symptom.** A join of 200,000 sales with ten descriptions of 100 KB took a node of 256 MiB past 512 MiB, also with `LIMIT 3`.

**Cause.** A fused scan holds the values of a dimension as ids, and decoded those of 4,096 rows at once, whatever their length. Its projection then collected 8,192 rows.

**Fix.** The joined rows of a vector reach their sink in slices of 1 MiB of dimension values. An expression, which may also be a filter or a key, decodes its operands in such slices,
and an aggregation its group keys. A projection ends a batch at 1 MiB of text. Any other decoding that repeats long values checks the free memory first, and fails with `53200`.

**Cost.** With values of up to 256 bytes, a vector costs one atomic load for each text column of its dimensions. With longer ones, an aggregation gets shorter vectors even if it only groups
by the ids. Neither was timed.

**Tests.** `limits/test_long_dimension_values.py`.
