# A reload script without a transaction doubled its rows

**Found by:** an independent, model-run test of clients.

**Symptom.** `DROP TABLE IF EXISTS`, `CREATE TABLE` without a key and `INSERT` ran as three commits on both sides of a partition. The total was 60 instead of 30, without a conflict.

**Cause.** A new table got a generation of its own only if one transaction had the `DROP`, the `CREATE` and rows.

**Fix.** A connection remembers the last 4,096 names that it has dropped. A table without a key that it creates under one of them, without `IF NOT EXISTS`, gets a generation even if it is empty.

**Cost.** As after two `TRUNCATE`s, all later inserts of one side are conflicts. They used to merge.

**Test.** `test_reload_script_on_both_sides_of_a_partition_counts_once`.
