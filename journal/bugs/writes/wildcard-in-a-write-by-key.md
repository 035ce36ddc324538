# `table.*` in a subquery of a write by key had only the key

**Found by:** an independent, model-run test of clients.

**Symptom.** `UPDATE t SET a = (SELECT count(*) FROM (SELECT t.*) z NATURAL JOIN ...) WHERE id = 1` stored a wrong count.

**Cause.** The test for "reads the row" saw only column references, so the statement did not fetch the other columns.

**Fix.** It also finds a wildcard with the table's name.

**Test.** `test_wildcard_of_the_updated_table_has_all_its_columns`.
