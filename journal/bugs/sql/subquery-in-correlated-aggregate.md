# A subquery in the aggregate of a subquery fails or has the wrong level

Found by an independent, model-run test of clients, and reproduced against PostgreSQL 15.

**How it shows.** `(SELECT max((SELECT ... LIMIT 1)) FROM stores WHERE store_id = id)` fails with an internal message. If the inner subquery reads
only columns of the outermost query, the result has a row for each outer row, where PostgreSQL aggregates that query.

**Cause.** `is_simple_aggregate` left the subquery to DataFusion, whose rewrite fails once the inner one is a join below the aggregate. The choice of
an aggregate's query ignored the columns that its subqueries read.

**Fix.** Such a subquery gets a domain. The choice counts those columns, and an outer aggregate whose columns are all in subqueries is refused with
`0A000`.

**Cost.** None beyond the domain.

**Test.** In `sql/test_subqueries.py`: `test_correlated_aggregate_reads_a_correlated_subquery` and `test_outer_aggregate_of_a_subquery_is_refused`.
