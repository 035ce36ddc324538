# A column name with two quotes made every backup fail

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** After a column with a `CHECK` was renamed to such a name, inserts and backups failed with `storing the definition ... is not supported`.

**Cause.** `sqlparser` prints two adjacent quotes, or one after a backslash, without escaping. `format_node` handled that only for strings. Definitions that got a time zone offset were printed without it, so their strings could lose quotes.

**Fix.** `format_node` doubles the quotes of names, and those definitions use it.

**Cost.** None.

**Tests.** `test_backup_succeeds_after_a_rename_to_a_name_with_two_quotes`, `test_definition_with_quotes_and_a_time_keeps_its_meaning`.
