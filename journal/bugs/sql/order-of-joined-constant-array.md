# A list of a table joined with a constant array has the reverse order

**Finder.** An independent, model-run test of the fixes of query results, against PostgreSQL 15. It precedes those fixes.

**How it shows.** On three nodes, `string_agg(tag, '') FROM stores, unnest(ARRAY['z', 'a', 'm']) tag GROUP BY id` returns `maz`. So does an uncorrelated `LATERAL`.

**Cause.** From reading: `list_affected_calls` adds positions above a table only for a correlated lateral join.

**Fix.** A list aggregate above the cross join of a table and an ordered source gets the positions too. That includes a comma join with a condition in `WHERE`, but not `JOIN ... ON`, whose order depends on PostgreSQL's plan.

**Cost.** Such a list is sorted. With 3 million elements, a million groups take 0.8 s instead of 0.2 s, and one list 2.0 s instead of 0.03 s (one run each, 3 nodes on a shared machine).

**Test.** In `sql/test_list_order.py`: `test_list_of_a_join_with_a_constant_array_keeps_its_order`.
