# A MERGE with a stored source failed on an increment by a subquery

**Found by:** an independent test of clients (by a model).

**Symptom.** With two `WHEN` clauses, a source with `LIMIT` and `SET c = c + (subquery)`, it failed with `42P01` for `statement input.0`.

**Cause.** The check whether the amount depends on the row bound its query without the stored source.

**Fix.** It gets the statement's inputs.

**Cost.** None.

**Tests.** `writes/test_merge.py`.
