# A list of a table joined with a constant array has the reverse order

**Finder.** An independent, model-run test of the fixes of query results, against PostgreSQL 15. It precedes those fixes.

**How it shows.** On three nodes, `string_agg(tag, '') FROM stores, unnest(ARRAY['z', 'a', 'm']) tag GROUP BY id` returns `maz`. So does an uncorrelated `LATERAL`.

**Cause.** From reading: `list_affected_calls` adds positions above a table only for a correlated lateral join.

**Fix.** None yet.

**Test.** In `test_source_order_side_effects.py`: `test_list_of_a_join_with_a_constant_array_keeps_its_order`.
