# A copied aggregate sorts the elements of an array

Found by an independent, model-run test of recent fixes.

**How it shows.** In a copied subplan, `ARRAY(...)`, `array_agg`, `string_agg` and a correlated `LIMIT 1` over `unnest`, `VALUES` or
`generate_series` order their input by value. PostgreSQL does not guarantee the order of the source, but keeps it, as does a single copy. `WITH
ORDINALITY` over such an `ARRAY(...)` also makes a copy. A regression of commit 4b65237a. An unordered `row_number() OVER ()` over those sources was
already sorted before it.

**Cause**, by reading. `order_aggregate_calls` (`sql/src/tie_breaking.rs`) appends the columns of the argument as sort keys, also if the input has a
deterministic order.

**Fix.** A call without `ORDER BY` gets no sort keys if `has_ordered_groups` finds that each group comes from `VALUES`, a series, or the arrays of
one row, without a join. One thread produces such rows, so all copies read them in the same order.

**Test.** In `sql/test_list_order.py`: `test_aggregates_keep_the_order_of_unnest_values_and_series`,
`test_ordinality_follows_the_order_of_an_array` and `test_references_to_many_unnested_arrays_keep_their_order`.

A window, a correlated `OFFSET` and an aggregate of a join, as in `FROM items, unnest(tags) GROUP BY id`, are sorted by the element's position: see
[sorted-correlated-arrays.md](sorted-correlated-arrays.md). Test: `test_joins_and_windows_keep_the_order_of_unnest`.
