# A call of a defined function silently ran a built-in one

**Found by:** an independent test of new SQL (by a model).

**Symptom.** After `CREATE FUNCTION age(date)`, `age(born_on)` returned intervals. A scalar `max_by(int, int)` became an aggregate.

**Cause.** A defined function is tried only after the built-in one has failed, so that no role can change the meaning of other roles' queries.

**Fix.** `CREATE FUNCTION` binds a call with its parameter types against the built-in functions, and fails with `0A000` if that succeeds.

**Rejected.** PostgreSQL's rule, in which an exact match wins, lets a role capture the calls of others. It also needs the exact signature of each built-in function, which the binder does not have.

**Cost.** Such a function needs another name, even if all its calls name its schema. One that is already stored stays hidden from calls without a schema.

**Tests.** `sql/test_function_resolution.py`.
