# Subqueries in recursive terms, and guards with subqueries

After the first fixes ([the earlier entry](../catalog/values-from-planning-shortcuts.md)), two throwaway generators compared a cluster of three nodes with
PostgreSQL 15. Of 600 recursions over several stored tables, 172 still failed. Of 600 guarded subqueries, 166 failed where PostgreSQL succeeds. None had wrong rows.

## Recursions

114 failures had one cause. A correlated subquery or a lateral join copies its outer rows into a domain, and so copies the scan of the work table.
DataFusion's work table can be read once per iteration.

| option | verdict |
| --- | --- |
| A table provider whose scans share one cache | Rejected unbuilt. DataFusion assigns a new work table whenever it rebuilds the operator, and all references to a recursion share the provider. |
| A recursion operator of our own | Rejected unbuilt. It would repeat DataFusion's deduplication and memory accounting. |
| One operator above the term takes the rows, and substitutes them for each scan | Chosen. A term with one scan keeps its plan. |

The old error also hid two wrong answers, which are now refused explicitly. Copies of `random()` or `LIMIT` above the work table could differ. And in a correlated
recursion, a second scan inside a subquery would read the rows of all outer values.

The other 58 were correlated recursions, mostly with an outer join, `DISTINCT` or a window. Those operators now carry the domain's columns. Seven queries, each with a `UNION` in the term, stay refused.

## Guards

- The search for an operation that can fail missed joins, nested subqueries, and `(SELECT c.name::int)`, whose input is not correlated.
- A guard with a subquery cannot move into an `EXISTS` or `IN` that DataFusion rewrites. Such a test now gets a domain, `IN` as three `EXISTS` tests, none of which
  needs a nested loop for its NULL cases. `AND` and `OR` do not cause this, since PostgreSQL promises no order for them, and common filters would become slower.
- Only the first guard could have a fallible subquery. Now any one can, or two if there are no more. Each level about triples the plan, so allowing all would make a long `CASE` fail with `54001`.
- A wrong guess was that filtering the domain suffices. A guard with `EXISTS` becomes a semi join, and the optimizer moved a cast below it. A fence prevents that.

A nondeterministic guard, such as one with `LIMIT 1`, is still not used: its two evaluations could differ, which would turn an error into a wrong NULL.
