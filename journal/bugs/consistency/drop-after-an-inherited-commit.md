# A cut-off node refused `DROP` and `TRUNCATE` after an inherited commit

**Found by.** An independent, model-run test of [DDL in tokens](../catalog/ddl-omitted-from-token.md).

**Symptom.** A session followed the `GRANT` or `ALTER TABLE` of another, whose token was from the other side of a partition. Its `DROP TABLE` then failed with `58R01`.

**Cause.** Its token had gained a commit whose DDL it did not know, and the statement required a replica with that commit.

**Fix.** If that check fails, the nodes of those commits are down and the client has no silent writer, the statement counts as not having seen them. It then merges with them as concurrent
DDL does, and their rows are listed as `dropped_table`.

**Cost.** The statement first waits for the check to time out, so that a mirror can still supply the client's own commits.

**Tests.** `test_cut_off_node_accepts_a_drop_after_the_grants_of_two_tokens`, `test_truncate_lists_the_rows_of_a_commit_that_its_session_has_only_inherited`.
