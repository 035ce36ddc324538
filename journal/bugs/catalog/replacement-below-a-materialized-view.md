# A replaced function or view added `now()` to a materialized view

**Found by:** an independent test of derived data (by a model).

**Symptom.** Each read of the materialized view returned the current time.

**Cause.** Only its creation checked its definition.

**Fix.** `CREATE OR REPLACE` checks each materialized view that uses the replacement. That misses a materialized view that is created concurrently at another node.
So a query that has a volatile function or one of the session also checks each materialized view that it reads, and fails with `0A000`. That binds the view a second time,
but only in a query that reads a plain view or calls a defined function too.

**Cost.** Such a statement binds every materialized view.

**Tests.** `test_materialized_view_refuses_now_in_replaced_function`, `test_replaced_inner_view_cannot_add_current_user`.
