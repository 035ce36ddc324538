# A rotation fails beside deletions from its table

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** `DROP TABLE IF EXISTS old_orders`, followed by a transaction that renames `orders` to `old_orders`, failed with `40001` while a consumer deleted rows by key. With three nodes, five of five transactions of 1.5 s failed. They committed before 20d54c75.

**Cause.** `rename_relation` treats each rename to a dropped name as a replacement, so `check_publications` guards the live table like a staging table.

**Fix.** None yet.

**Test.** `test_rotation_commits_beside_a_deletion_from_the_live_table` in `test_rotation_side_effects.py`.
