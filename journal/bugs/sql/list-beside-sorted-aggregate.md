# The copies of a list aggregate differ beside a sorted one

Found by an independent, model-run test of recent fixes.

**How it shows.** A copied subplan has `array_agg(v)` and `array_agg(v ORDER BY v)` or `array_agg(DISTINCT v)` over `unnest`, `VALUES` or a series.
If only one copy reads the second call, the first call has different orders. A join of two references on it returns no row, and a correlated
`count(*)` returns NULL. A regression of commit c52e2f36.

**Cause**, by reading. `collect_usages` (`sql/src/tie_breaking.rs`) adds no sort keys if `has_ordered_groups` holds. But the sort of the second call
reorders the input of all calls, and the optimizer removes that call from the copy that does not read it.

**Fix.** `has_ordered_groups` rejects an aggregate with a sorted call or a `DISTINCT` list. Its unordered lists are then
[sorted by their positions](sorted-correlated-arrays.md) in all copies.

**Test.** In `sql/test_list_order.py`: `test_references_have_equal_lists_beside_another_aggregate` and
`test_correlated_count_reads_a_list_beside_another_aggregate`.
