# Ranked groups are not sorted by their second key

**Found by** an independent, model-run test of clients, which compared random queries with PostgreSQL.

**How it shows.** `SELECT rank() OVER (ORDER BY count(*) DESC), item FROM sales GROUP BY item ORDER BY 1, 2` returns equal ranks in any order. A `LIMIT` or `DISTINCT ON` then selects other rows, and a `row_number()` above it has other values. A sorted subquery of groups with a `LIMIT` has the same effect as the window.

**Cause.** From reading: `AggregateExec` declares its key columns unique. DataFusion's `EquivalenceProperties::projected_constraints` maps that constraint by the indices of a projection's outputs, not of their sources. So the first output counts as unique, and a `SortExec` whose input is ordered by it does not sort.

**Fix.** `hide_unique_keys` puts an operator without constraints below each sort of a task. In plans without stored tables it is above each aggregate, before the rules that remove sorts.

**Cost.** Groups that are sorted by their whole key are sorted again for a longer order. Serialized plans are unchanged.

**Test.** `test_equal_ranks_of_groups_are_sorted_by_the_second_key`.
