# A lost update is not listed after RETURNING, a reload, an increment and a copy

**Open.** Found by an independent check of recorded requests (by a model). Release 0.3.0 has it too.

**Symptom.** A client receives a value through `RETURNING`, and another truncates and reloads the table. The first increments another column, the second changes a column's type, and the first overwrites the value.
`system.conflicts` lacks the reloaded value. It is listed without the increment or the copy, or after a `SELECT`.

**Cause.** It is not established, and no fix was tried. `move_rows` and `copy_rows` in `crates/transaction/src/read_set` pass the value through both replacements.

**Test.** The case `returning-increment_copy` of `writes/test_copy_after_a_reload.py` is an expected failure.
