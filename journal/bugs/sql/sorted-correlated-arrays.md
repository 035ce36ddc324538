# A copied correlated ARRAY subquery still sorts its source

Found by an independent, model-run test of recent fixes.

**How it shows.** In a `WITH` query with two references, `ARRAY(SELECT tag FROM unnest(...) tag LIMIT 2)` returns the two smallest elements
instead of the first two. A nested `ARRAY(...)` and a constant series with a correlated filter are sorted by value. PostgreSQL does not guarantee the
order of the source, but keeps it, as does a single reference. Commit c52e2f36 did not change these cases.

**Cause**, by reading. Decorrelation puts a window or a join below the aggregate, which `has_ordered_groups` (`sql/src/tie_breaking.rs`) rejects.

**Fix.** `sql/src/binder/source_order.rs` gives the rows of `unnest`, a series, `VALUES` and a `UNION ALL` of those their positions as further columns,
before the decorrelation. They become the sort keys of an unordered list aggregate or window that has copies, and of one without copies, or a correlated
`LIMIT`, that would lose the order in a union or a lateral join. The primary key of a joined table precedes the position, so the elements of one row stay adjacent.

**Cost.** A statement that gets such keys is decorrelated twice, and its lists are sorted. Two references to 50,000 lists of 23 elements took 1.8 s
and now take 9.2 s (one run each, 3 nodes on a shared machine).

**Test.** `test_correlated_array_keeps_the_order_of_its_source` in `sql/test_list_order.py`, and `test_lists_keep_the_order_of_their_source` and
`test_list_of_a_lateral_join_keeps_the_order_of_unnest` in `sql/test_list_order.py`.
