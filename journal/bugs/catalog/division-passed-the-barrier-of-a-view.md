# A division showed the numbers of the rows that a view hides

**Found by:** an independent test of limits and access (by a model).

**Symptom.** `WHERE salary / 1e-305::float8 > 0` on a view with a join failed with `22003`, and the message had the salary of a hidden row. An interval's division failed with `22008`.

**Cause.** `can_operation_fail` took each division by a positive literal for infallible, so the condition passed the barrier.

**Fix.** That holds only for an integer or a `NUMERIC` result. The overflow of the latter is already counted by its precision.

**Cost.** A division of a float or an interval is now planned as their multiplication is: it stays above a fence, and behind its guards.

**Test.** `catalog/test_view_barrier_divisions.py`.
