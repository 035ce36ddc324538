# A correlated WITH query with two references reads unnest by value

**Finder.** An independent, model-run test of the fixes of query results, against PostgreSQL 15. It is a regression of those fixes.

**How it shows.** If the query also reads a table, `row_number() OVER ()` numbers the elements by value, not by position.

**Cause.** From reading: `stabilize_correlated_table` calls `break_correlated_ties` for any plan with a table scan. The calls then have sort keys, so `source_order.rs` adds no positions.

**Fix.** Only an operator that reads a table gets value keys, and not if it reads `unnest`, `VALUES` or a series without sort keys (`depends_on_source_order`).

**Cost.** Two references to such an operator can again differ in the order of the table's rows. Its `LIMIT` can return other elements than PostgreSQL's, as a single reference does.

**Test.** In `sql/test_list_order.py`: `test_correlated_query_with_two_references_keeps_the_order_of_unnest`.
