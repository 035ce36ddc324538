# GROUP BY cannot repeat a select item that has a subquery

**Finder.** An independent, model-run test of clients.

**How it shows.** `SELECT CASE WHEN amount > (SELECT avg(amount) FROM sales) THEN ... END, count(*) FROM sales GROUP BY` with the
same expression fails with `42803`. With a correlated subquery it fails with `42703`, or with `42601` and "join condition should
not be empty". `GROUP BY 1` works. The same repetition in `ORDER BY` of `SELECT DISTINCT` fails with `42P10`.

**Cause.** From reading: each occurrence is bound separately and gets new column names, so the two expressions are not equal.

**Fix.** A `SELECT` with `GROUP BY` or `DISTINCT` binds equal subqueries once, unless they are volatile. The references to one table get one internal schema, without which a first build found no equal subqueries.
The comparison is by syntax, so `stores` and
`STORES` differ. A subquery that reads an ungrouped column now fails with `42803`.

**Cost.** None.

**Test.** In `tests/system/sql/test_repeated_subplans.py`: `test_group_by_repeats_a_select_item_with_a_subquery`.
In `sql/test_subqueries.py`: `test_keys_repeat_a_select_item_with_a_subquery` and `test_subquery_of_an_ungrouped_column_is_a_grouping_error`.
