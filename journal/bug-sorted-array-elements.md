# A copied aggregate sorts the elements of an array

Found by an independent, model-run test of recent fixes.

**How it shows.** In a copied subplan, `ARRAY(...)`, `array_agg`, `string_agg` and a correlated `LIMIT 1` over `unnest`, `VALUES` or
`generate_series` order their input by value. PostgreSQL does not guarantee the order of the source, but keeps it, as does a single copy. `WITH
ORDINALITY` over such an `ARRAY(...)` also makes a copy. A regression of commit 4b65237a. An unordered `row_number() OVER ()` over those sources was
already sorted before it.

**Cause**, by reading. `order_aggregate_calls` (`sql/src/tie_breaking.rs`) appends the columns of the argument as sort keys, also if the input has a
deterministic order.

**Open.** Tests, in `test_tie_breaking_side_effects.py`: `test_aggregates_keep_the_order_of_unnest_values_and_series` and
`test_ordinality_follows_the_order_of_an_array`.
