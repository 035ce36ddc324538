# The cleanup of a staging table removed the published one

**Found by:** an independent, model-run test of clients.

**Symptom.** One job renamed `staging` to `prices`, and another concurrently truncated or dropped `staging`. Both succeeded, and `prices` was empty or gone. The `TRUNCATE` left no conflict.

**Cause.** A removal applies to the table's id, whatever its name has become.

**Fix.** The later `COMMIT` fails with `40001` if its node has received the other. Otherwise such a `TRUNCATE` is a `concurrent_alteration`, as the `DROP` was.

**What stays.** If neither node has the other commit, the rows are removed, as if the cleanup had run first.

**Failed attempt.** In a prototype, the catalog returned to the generation that a rename had seen if a `TRUNCATE` was concurrent with it. On three nodes:

| case | result |
| --- | --- |
| a short partition, with the `TRUNCATE` on either side, or one of 150 s with it at the cut-off node | The published row stayed, and the replicas were equal |
| a partition of 150 s, with the `TRUNCATE` on the majority side | The row was readable, but the replicas of one partition differed after the heal. That side discards truncated rows after a minute |
| both sides truncate, fill and publish the staging table | The earlier load applied instead of the later one, whose row was a conflict |

It was not kept. A complete fix needs a refill of the discarding replicas from a minority, and a new catalog entry, so that stored commits replay as before. Those were not built, and a `DROP` was not tried.

**Cost.** Such a transaction must be repeated. Earlier pairs of statements are listed too.

**Tests.** `test_later_of_a_publication_and_a_cleanup_fails` and `test_truncate_of_a_concurrently_renamed_table_is_a_conflict`.
`test_cleanup_behind_a_partition_keeps_the_published_rows` is expected to fail.
