# A LIMIT does not end a recursion with random() below two references

**Finder.** An independent, model-run test of the fixes of query results, against PostgreSQL 15. It is a regression of those fixes.

**How it shows.** The query runs until its timeout or `53200`, also if the recursion has one reference, in a `WITH` query with a `LIMIT` and two references.

**Cause.** From reading: `must_run_once` holds for the recursion, so it is materialized without the limit above it.

**Fix.** An operator is not materialized if it reads a `UNION ALL` recursion whose term only projects, without a `LIMIT` in between (`is_unbounded`). A shared `LIMIT` above it runs once.

**Cost.** Two references that each have their own `LIMIT` get different random values again. A recursion whose condition always holds still does not end.

**Test.** In `test_source_order_side_effects.py`: `test_limit_ends_a_recursion_below_two_references`.
