# References to a correlated WITH query choose different ties

Found by a model-run reading of the binder, and reproduced on a cluster.

**How it shows.** A self-join of a correlated `WITH` query with `LIMIT` or `DISTINCT ON` loses rows if its sort keys have ties.

**Cause.** Each reference is bound separately and gets its own domain, so `break_ties` finds no equal copies.

**Fix.** If the name of such a query occurs twice and it reads a table, the binder gives its correlated limits, windows and list aggregates a total
order. An uncorrelated `LIMIT` inside it still runs once for each reference.

**Cost.** Those operators sort by all columns that they return.

**Test.** In `test_subquery_results.py`: `test_references_to_a_correlated_query_choose_the_same_ties`.
