# A correlated or recursive WITH query with random() runs once for each reference

**Finder.** An independent, model-run test of clients.

**How it shows.** Two references to such a query have different values, so their join returns 0 or 1 of 5 rows. A correlated
`ORDER BY random() LIMIT 5` gives two samples.

**Cause.** From reading: `Stabilizer::rewrite_node` leaves a correlated node as it is, and `materialize_plan` leaves a node that
reads a work table.

**Fix.** A recursion with a volatile recursive term runs once. So does a volatile operator above a whole recursion, which `materialize_plan` mistook for
a part of it. A correlated volatile query with two references is refused with `0A000`: each reference has its own domain, so the plan has no common
operator that could run once. Sharing a domain among references at different depths was not attempted.

**Cost.** The coordinator holds the rows of such a recursion, so an endless one with two references no longer ends by an outer `LIMIT`. The refusal also
applies if no two references read the volatile column.

**Test.** In `sql/test_repeated_subplans.py`: `test_references_to_a_volatile_query_have_equal_values` and
`test_second_reference_to_a_correlated_volatile_query_is_refused`. In `sql/test_repeated_subplans.py`:
`test_references_to_a_volatile_query_of_a_recursion_have_equal_values`.
