# A query got the partial aggregates of one with a `TIMESTAMP` in place of its `TIMESTAMPTZ`

**Found by:** an independent test of repeated queries (by a model).

**Symptom.** A group key that cast a `TIMESTAMPTZ` literal to text lacked its offset, once another connection had repeated the query with an equal `TIMESTAMP`.

**Cause.** DataFusion's `ScalarValue` ignores the time zone in its equality, and the keys of partial aggregates used that.

**Fix.** The expressions of a fused scan also compare the types of their literals.

Within one query, DataFusion also merged two expressions that differ only in such a literal. Its elimination of common subexpressions is now skipped for a plan in which one operator has equal literals of
both types. Group keys, aggregates and window calls that differ in nothing else are refused with `0A000`, because the planner matches them by equality.

A second independent test showed that the simplification of `a = b`, and the matching of a select item with a group key, use the same equality. Two such expressions have one number of microseconds,
so only their conversion to text can differ. That of a `TIMESTAMPTZ` now has the zone argument in UTC too, which makes the texts different expressions for every rule. The refusal covers the remaining cases, in which
an operator's output would replace an expression of the other type: any part of a select list beside a group key, and set-returning calls. A comparison of about 600 combinations with PostgreSQL found the latter.

**Failed.** Matching group keys with the types of their literals had no effect on the result, presumably because DataFusion's builder of projections matches them again.

**Rejected.** Metadata on the literal would not survive the folding of constants. Refusing both types with one value would refuse ordinary range conditions.

**Cost.** The refusal also hits such calls whose result is not converted to text, which were correct.

**Tests.** `sql/test_equal_timestamp_expressions.py`, `test_timestamptz_literal_does_not_use_partial_aggregates_of_timestamp_literal`, and in `sql/test_types.py` `test_timestamp_and_timestamptz_literals_of_one_query_stay_distinct` and `test_calls_that_differ_only_in_the_type_of_a_timestamp_are_refused`.
