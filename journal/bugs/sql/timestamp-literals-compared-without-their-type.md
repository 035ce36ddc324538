# A query got the partial aggregates of one with a `TIMESTAMP` in place of its `TIMESTAMPTZ`

**Found by:** an independent test of repeated queries (by a model).

**Symptom.** A group key that cast a `TIMESTAMPTZ` literal to text lacked its offset, once another connection had repeated the query with an equal `TIMESTAMP`.

**Cause.** DataFusion's `ScalarValue` ignores the time zone in its equality, and the keys of partial aggregates used that.

**Fix.** The expressions of a fused scan also compare the types of their literals.

**Still open.** Within one query, DataFusion merges two expressions that differ only in such a literal. Metadata on the literal would not survive the folding of constants, and refusing both types with one value
would refuse ordinary range conditions. Neither was built.

**Tests.** `test_timestamptz_literal_does_not_use_partial_aggregates_of_timestamp_literal`, and the expected failure `test_timestamp_and_timestamptz_literals_of_one_query_stay_distinct` in `sql/test_types.py`.
