# An ordinary role can own the schema of the stores

**Found by:** an independent test of access and erasure (by a model).

**Symptom.** A role with `CREATE` on the database created `rumordb_stores` before the first publication. It could then change all publications and read the rejections.

**Cause.** The name was not reserved, and the statements on stores checked only that the schema exists.

**Fix.** Only a superuser can create the schema. The statements on publications and stores fail with `55000` while an ordinary role owns it or one of its tables.

**Test.** `test_ordinary_role_cannot_change_a_publication` in `stores/test_filter_enforcement.py`.
