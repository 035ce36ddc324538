# A rotation fails beside deletions from its table

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** `DROP TABLE IF EXISTS old_orders`, followed by a transaction that renames `orders` to `old_orders`, failed with `40001` while a consumer deleted rows by key. With three nodes, five of five transactions of 1.5 s failed. They committed before 20d54c75.

**Cause.** `rename_relation` treats each rename to a dropped name as a replacement, so `check_publications` guards the live table like a staging table.

**Fix.** A rotation and a publication have the same statements, so the deletion decides. The `COMMIT` fails only after a `DELETE` that is not by key, and only if the table is then empty.
The commit of such a `DELETE` has a marker in its read cut, like a [name marker](timely-write-counts-as-late.md).

**Cost.** One more entry in those read cuts, and a scan for one row before the error. A partial cleanup of a staging table, or one at a node of an earlier release, does not fail its publication.
A rotation still fails if such a `DELETE` empties its table.

**Test.** `test_rotation_commits_beside_a_deletion_from_the_live_table` in `catalog/test_rotations.py`.
