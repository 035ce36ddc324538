# A correlated subquery runs on rows that `WHERE` removes

**Found by:** an independent, model-run test of recent fixes.

**Symptoms.**

- If `FROM` ends in a `LEFT JOIN` or a lateral aggregate, a subquery in the select list runs for all rows of the left table. A guarded cast fails with `22P02`.
  A lookup of one of 200,000 rows exceeded 15 s instead of taking 0.01 s, or failed with `53200`. This is a regression of 66f5d80b.
- A condition on the right table of a `LEFT JOIN` does not guard a later `LEFT JOIN LATERAL`. That is older.

**Cause.** `find_domain_source` reduces the source of a domain to the left input of such joins. Since 66f5d80b it also skips a filter above them, which can be the query's `WHERE`.
`push_into_join` only moves conditions that read that left input.

**Fix.** That part of 66f5d80b is undone. The older case is open; no fix was tried.

**Tests.** `sql/test_subqueries.py`.
