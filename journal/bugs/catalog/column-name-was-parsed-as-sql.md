# A column name was parsed as SQL, and read the tables below a view

**Found by:** an independent test of access (by a model).

**Symptom.** A role with `SELECT` on a view passed `pg_options_to_table` a quoted name with a backslash, a quote and further SQL, and read all rows and columns of the view's
tables. With a deeply nested type in the name, any role ended a node or a store with SIGSEGV.

**Cause.** The binder formatted the name with `sqlparser`, which does not escape a quote after a backslash, and parsed the text again, without the lexer's limits and after the
privileges were collected. The schemas `pg_resolved_N`, which stand for tables that a view has resolved, were ordinary names to the binder.

**Fix.** The argument is substituted into a syntax tree. The binder also reads such a schema only through a name that the session has marked with a span that no text has, so a
later round trip through text fails instead of giving access. The other users of the parser in `sql` parse constant text, or have a limit on its length.

**Rejected.** A random or unspellable prefix: it would have to be equal in all plans that nodes compare.

**Cost.** None.

**Tests.** `catalog/test_hidden_rows.py`, and `test_names_stay_names_in_each_position` in `limits/test_hostile_inputs.py`.
