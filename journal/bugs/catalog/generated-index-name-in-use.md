# `CREATE INDEX` without a name failed after a table rotation

**Found by:** an independent test of a user's workflows (by a model).

**Symptom.** It failed with `42P07`, and `LIKE ... INCLUDING INDEXES` skipped the index.

**Cause.** One name was generated, and the renamed table's index had it.

**Fix.** `choose_index_name` appends the first free number, as PostgreSQL does.

**Cost.** As there, repeating the statement creates a second index.

**Tests.** `test_unnamed_index_gets_a_free_name`.
