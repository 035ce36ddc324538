# `RETURNING` causes false conflicts

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** After `RETURNING 1` or `RETURNING id::text`, a later assignment of a constant lists a write that had been visible, although the connection never read that column. A true lost update also lists a value that the connection itself has written to another column since. Both began with commit 1a7d16a9.

**Cause.** A clause with an expression counts for all columns. The cut of `find_returning_cut` is not extended by the later commits of its session, as that of a query is.

**Fix.** An expression counts for the columns that it names, and a wildcard for all. This costs nothing.

The earlier cut [applies only to the changed value](false-conflicts-beside-a-lost-update.md).

**Test.** `test_value_that_returning_has_not_shown_is_no_conflict` and `test_own_value_is_not_listed_beside_a_lost_update` in `writes/test_returning.py`.
