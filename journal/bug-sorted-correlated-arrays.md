# A copied correlated ARRAY subquery still sorts its source

Found by an independent, model-run test of recent fixes.

**How it shows.** In a `WITH` query with two references, `ARRAY(SELECT tag FROM unnest(...) tag LIMIT 2)` returns the two smallest elements
instead of the first two. A nested `ARRAY(...)` and a constant series with a correlated filter are sorted by value. PostgreSQL does not guarantee the
order of the source, but keeps it, as does a single reference. Commit c52e2f36 did not change these cases.

**Cause**, by reading. Decorrelation puts a window or a join below the aggregate, which `has_ordered_groups` (`sql/src/tie_breaking.rs`) rejects.

**Open.** In `test_list_order_and_returning.py`: `test_correlated_array_keeps_the_order_of_its_source`.
