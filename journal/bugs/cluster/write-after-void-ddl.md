# A valid write vanished with the DDL that it depended on

**Found by.** An independent, model-run test of histories under faults.

**Symptom.** A session took a `CREATE TABLE`, `TRUNCATE` or `ADD COLUMN` to another node in its token and inserted there. The first node
lost its disk. The values were in no table and no conflict, and the next equal statement brought them back. Each query of the session on the
lost name failed again.

**Cause.** The rows were stored under an id that no catalog entry named, and ids derive from the statement. The lookup of an unknown name
did not remove void commits from the token.

**Fix.** After a seal, a stored table or column that the catalog lacks counts as dropped, so its writes are conflicts. Later DDL includes
the number of seals in its ids.

**Other attempts.** Letting each dependent commit carry the DDL was rejected by reasoning: it applies the `TRUNCATE` of a void transaction
without its rows.

**Cost.** Equal concurrent statements count as different while only one of their nodes knows a seal.

**Test.** `cluster/test_void_commits.py`; `test_write_with_two_copies_survives_the_loss_of_the_ddl_that_it_depends_on`.

**A void extension of a `VARCHAR`.** A valid insert can hold a longer value than the type allows, which a restore refused. A restore now keeps
such a value (`test_backup_is_restorable_after_a_void_varchar_extension`). Widening the type after the seal was rejected by reasoning: no node holds the DDL,
and only a scan of all text finds those values.

**A void `DROP COLUMN`.** A valid insert then has no value for a `NOT NULL` column, whose scans failed. Each second, a node now searches the footers of its
segments for such a row, and commits a change that makes the column nullable. It does not wait for the seal, which makes the row visible at least 3 s later.
If the `DROP COLUMN` arrives after all, the change has no effect. If the replica had the void entry itself, scans can fail for about a second after the seal.
A retention policy on that column ends. The tests are `test_row_without_a_required_value_is_readable_after_a_void_drop_column` and
`test_drop_column_that_follows_its_dependent_insert_leaves_no_conflict`.
