# Conditions expand a chain of lateral joins

**Finder.** An independent, model-run test of the fixes of lateral joins, lists, intervals and `ALTER TABLE`, against PostgreSQL 15.

**How it shows.** Seven `LEFT JOIN LATERAL` subqueries, each of which reads the last but one, fail with `54001` if `WHERE` has a condition on each. A regression of 1a67e1f3.

**Cause.** From reading: `push_into_join` in `lateral_filters.rs` puts a filter between two joins. `find_domain_source` in `domain.rs` stops at it, so each domain copies more joins.

**Fix.** Open. 66f5d80b let `find_domain_source` pass a filter above such a join, and was undone: it [also passed the query's `WHERE`](subquery-domain-ignores-where.md).

**Test.** `test_conditions_do_not_expand_a_chain_of_lateral_joins` in `sql/test_lateral_joins.py`.
