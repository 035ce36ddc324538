# References to a correlated WITH query choose different ties

Found by a model-run reading of the binder, and reproduced on a cluster.

**How it shows.** A self-join of a correlated `WITH` query with `LIMIT` or `DISTINCT ON` loses rows if its sort keys have ties.

**Cause.** Each reference is bound separately and gets its own domain, so `break_ties` finds no equal copies.

**Fix.** If the name of such a query occurs twice and it reads a table, the binder gives its correlated limits, windows and list aggregates a total
order. So do its uncorrelated ones, which are also bound once for each reference: on 500,000 rows, their self-joins lost rows in 1 to 6 of 8 runs.
Those of a shared `WITH` query stay as they are, and run once.

**Cost.** Those operators sort by all columns that they return, so an uncorrelated `LIMIT` there reads its whole input.

**Test.** In `sql/test_repeated_subplans.py`: `test_references_to_a_correlated_query_choose_the_same_ties` and `test_references_to_a_correlated_query_share_an_uncorrelated_limit`.
