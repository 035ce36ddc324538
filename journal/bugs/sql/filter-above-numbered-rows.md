# A filter stays above the numbered input of a list

**Finder.** An independent, model-run test of the fixes of lists and scans, against PostgreSQL 15.

**How it shows.** A `WITH` query has a list over `(SELECT DISTINCT ...) q, generate_series(...)`, or over a `UNION ALL`, and two references read that list. Its `WHERE` no longer reaches `q`. A cast in `q` fails with `22P02` on a row that the condition removes, and a comma join in `q` becomes a cross product. It is a regression of 4c9628ce: 629d09a answers these queries.

**Cause.** From reading: `rewrite_plan` in `source_order.rs` numbers an input without identifying columns with `row_number()`, and no filter moves below that window.

**Fix.** Only the order of these numbers is used, so their window has its own name (`row_identity.rs`), and `push_down_filter` moves conditions below it.

**Cost.** None.

**Test.** `test_filter_precedes_a_cast_below_a_list_with_two_references` in `sql/test_lateral_joins.py`.
