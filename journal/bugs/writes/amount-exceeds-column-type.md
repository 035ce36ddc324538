# An increment failed, or replaced others, if its amount exceeded the column's type

**Found by:** an independent, model-run test of clients, as a lead; reproduced later.

**Symptom.** With 900 in a `numeric(5,2)`, a cut-off node refused `SET n = n - 1000` with `22003`. So did any node for a NULL. A `smallint` or an `integer` failed
with several terms, as in `n - 20000 - 20000`. Where the row was readable, the `NUMERIC` statement became an assignment, so a concurrent increment did not count.

**Cause.** A `NUMERIC` amount had to fit the column. So had the sum of a query, in which an unknown old value counts as zero.

**Fix.** Both have a type that holds the difference of any two values: one more digit, or the next integer type. The result is still checked, by the session if it
has the row, and otherwise by the replicas (`failed_increment`). Formats and replay are unchanged.

**Limit.** `bigint` and a `NUMERIC` of 38 digits have no wider type. An expression that overflows its own type from zero, such as `n - 2000000000 - 2000000000`, still fails without the row.

**Cost.** None measured. Only a conversion that has failed is repeated with the wider type.

**Tests.** `writes/test_increment_types.py`.
