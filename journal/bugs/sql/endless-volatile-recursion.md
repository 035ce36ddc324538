# A LIMIT does not end a recursion with random() below two references

**Finder.** An independent, model-run test of the fixes of query results, against PostgreSQL 15. It is a regression of those fixes.

**How it shows.** The query runs until its timeout or `53200`, also if the recursion has one reference, in a `WITH` query with a `LIMIT` and two references.

**Cause.** From reading: `must_run_once` holds for the recursion, so it is materialized without the limit above it.

**Fix.** `collect_row_limits` lists the readers of each shared operator above a recursion. With one reader, such as a shared `LIMIT`, it is not materialized. If each reader has a `LIMIT` with only projections below it,
the highest of those counts is materialized. Otherwise a recursion without any condition is refused with `0A000`.

**Failed attempt.** A recursion without a condition was never materialized. Its references then got different random values, and one whose condition always holds did not end.

**Open.** With a condition that always holds, and a filter or join below the `LIMIT` of one of two references, the query still runs until its timeout or `53200`. That needs a work table that its readers fill on demand, which was not tried.

**Cost.** The refusal also hits a query that does not read the random values.

**Test.** In `sql/test_repeated_subplans.py`: `test_limit_ends_a_recursion_below_two_references`. In `sql/test_repeated_subplans.py`: `test_limits_end_a_volatile_recursion_with_a_condition`, `test_references_to_an_endless_volatile_recursion_are_equal_or_refused`. The expected failure is in `sql/test_volatile_recursions.py`.
