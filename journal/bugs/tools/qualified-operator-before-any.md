# `pg_dump --table` failed with a syntax error

**Found by:** an independent test of connectors (by a model).

**Cause.** Its query has `OPERATOR(pg_catalog.=) ANY (...)`, and the parser accepts `ANY` only after a plain comparison operator.

**Fix.** The rewrite of tokens removes the `OPERATOR(...)` around a comparison before `ANY`, `SOME` or `ALL`. It then has the precedence of a comparison, which differs from PostgreSQL's only beside `LIKE`, `IN`, `BETWEEN` or another comparison without parentheses.

**Cost.** None.

**Tests.** `test_pg_dump_selects_one_table` and `test_qualified_operator_precedes_a_quantifier` in `tools/test_drivers.py`.
