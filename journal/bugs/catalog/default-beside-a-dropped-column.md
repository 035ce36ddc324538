# A value equal to the default was lost beside DROP COLUMN

**Found by:** an independent, model-run test of clients.

**Symptom.** During the copy of a column from `ADD COLUMN ... DEFAULT 1` to another type, an insert of the value 1 ended as NULL, without a `dropped_column` conflict.

**Cause.** A row that lacks the column reads as having that default, so the search skipped all such values.

**Fix.** It asks the schema of the row's segment whether the write had the column. Only segments with equal schemas merge, so all replicas agree.

**Cost.** Earlier such inserts are listed too, also those that only took the default.

**Test.** `test_insert_of_the_default_beside_the_drop_of_an_added_column_is_listed`.
