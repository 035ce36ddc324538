# unnest of an array that is read again takes a node past its memory limit

**Finder.** An independent, model-run test of clients.

**How it shows.** For one array of 50,000 integers, `(SELECT max(id) FROM unnest(ids) id)` takes a node with
`memory_limit_mib = 1024` past 2 GiB, where the test's memory guard kills it. So does `FROM lists, unnest(ids) id` in a query
that also reads `ids`. With 20,000 elements the subquery takes over 20 s.

**Cause.** From reading: the unnest operator copies the other columns for each element, here the array itself, without checking the
size of its output. In the subquery, the array is such a column because it is the key of the domain.

**Fix.** `SliceExec` counts the arrays that `unnest` repeats, and divides a single large row into rows with parts of its lists. A correlated aggregate
without keys groups by the SHA-256 digest of the outer arrays, so its `unnest` does not repeat them.

**Cost.** One digest for each outer row. A query that reads the array beside each element, or an array of floats in a subquery, still takes time that is
quadratic in its length, but can be cancelled.

**Test.** In `tests/system/sql/test_repeated_subplans.py`:
`test_unnest_of_an_outer_array_stays_within_the_memory_limit`.
