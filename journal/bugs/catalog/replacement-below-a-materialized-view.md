# A replaced function or view added `now()` to a materialized view

**Found by:** an independent test of derived data (by a model).

**Symptom.** Each read of the materialized view returned the current time.

**Cause.** Only its creation checked its definition.

**Fix.** `CREATE OR REPLACE` checks each materialized view that uses the replacement. A materialized view that is created concurrently at another node is not checked.

**Cost.** Such a statement binds every materialized view.

**Tests.** `test_materialized_view_refuses_now_in_replaced_function`, `test_replaced_inner_view_cannot_add_current_user`.
