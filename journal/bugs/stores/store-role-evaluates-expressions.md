# The role of a store can evaluate SQL expressions

**Found by:** an independent test of access and erasure (by a model).

**Symptom.** `EXECUTE probe (version()::int)` showed its value in the error, and a costly argument took the gateway past its memory limit.

**Cause.** The role was checked when a plan ran. The description of a statement and the arguments of `EXECUTE` are evaluated before that.

**Fix.** The role is checked when any statement is prepared. An invalid statement gets the same `42501`, so its error tells nothing about the catalog.

**Test.** `test_role_of_a_store_evaluates_no_expression` in `stores/test_filter_enforcement.py`.
