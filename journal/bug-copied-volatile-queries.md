# A correlated or recursive WITH query with random() runs once for each reference

**Finder.** An independent, model-run test of clients.

**How it shows.** Two references to such a query have different values, so their join returns 0 or 1 of 5 rows. A correlated
`ORDER BY random() LIMIT 5` gives two samples.

**Cause.** From reading: `Stabilizer::rewrite_node` leaves a correlated node as it is, and `materialize_plan` leaves a node that
reads a work table.

**Status.** Open.

**Test.** In `crates/rumordb/tests/regression/test_repeated_subplans.py`: `test_references_to_a_volatile_query_have_equal_values`.
