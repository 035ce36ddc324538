# A filter does not reach the input of a lateral join

**Finder.** An independent, model-run test of the fixes of lists and scans, against PostgreSQL 15.

**How it shows.** `events LEFT JOIN LATERAL generate_series(1, value::int) n ON true WHERE kind = 'number'` fails with `22P02` on a row of another kind. `FROM a, b, LATERAL (VALUES (a.x), (b.x)) v WHERE a.id = b.id` takes the time of a cross product. 629d09a has both.

**Cause.** From reading: `rewrite_lateral_join` in `decorrelation.rs` computes the subquery's domain from a copy of the left input, which the conditions of `WHERE` do not reach.

**Fix.** `lateral_filters.rs` moves the conditions of `WHERE` and `ON` to the left input before the domain copies it, also through the plain columns of a subquery or a view.

**Open.** A condition stays above if it has a joined subquery, a volatile function or a computed column of a subquery. It also stays above a security barrier, a nondeterministic
`WITH` query with several references, and a view whose own conditions read a column that can fail. No fix for these was tried.

**Cost.** The conditions are evaluated twice, for the rows and for the domain, which they also make smaller.

**Test.** `test_filter_precedes_the_argument_of_a_lateral_function` and `test_join_before_lateral_values_uses_its_equality` in `sql/test_lateral_joins.py`, and `test_filter_of_a_view_precedes_its_lateral_join` in `sql/test_lateral_joins.py`.
