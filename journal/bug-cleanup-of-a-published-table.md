# The cleanup of a staging table removed the published one

**Found by:** an independent, model-run test of clients.

**Symptom.** One job renamed `staging` to `prices`, and another concurrently truncated or dropped `staging`. Both succeeded, and `prices` was empty or gone. The `TRUNCATE` left no conflict.

**Cause.** A removal applies to the table's id, whatever its name has become.

**Fix.** The later `COMMIT` fails with `40001` if its node has received the other. Otherwise such a `TRUNCATE` is a `concurrent_alteration`, as the `DROP` was.

**What stays.** If neither node has the other commit, the rows are removed, as if the cleanup had run first. A rule that cancels a removal which has not seen a rename was considered and not built.
The remover's side may have discarded the rows before the heal, and its replicas then cannot read the table or its conflicts. They would need a refill like that after a void `DROP`.

**Cost.** Such a transaction must be repeated. Earlier pairs of statements are listed too.

**Tests.** `test_later_of_a_publication_and_a_cleanup_fails` and `test_truncate_of_a_concurrently_renamed_table_is_a_conflict`.
`test_cleanup_behind_a_partition_keeps_the_published_rows` is expected to fail.
