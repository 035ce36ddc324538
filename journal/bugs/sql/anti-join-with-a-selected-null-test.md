# An anti join failed if its select list had a null test of the padded table

**Found by:** an independent test of clients (by a model).

**Symptom.** `SELECT d.id IS NULL FROM s LEFT JOIN d ... WHERE d.id IS NULL` failed with `42703`.

**Cause.** `convert_to_anti_join` relied on `Projection::try_new` to refuse a column of the padded input, but the type of a null test needs no column.

**Fix.** The rewrite checks the columns itself.

**Cost.** None.

**Tests.** `sql/test_joins.py`.
