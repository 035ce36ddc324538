# A price list erased columns of rows that its node had not seen

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** `(17, 'Milk', 1.00)` was inserted behind a partition, and `17,2.49` was loaded on the other side. After the heal the name was
NULL.

**Cause.** The loader sent whole-row inserts if the table looked empty at its node.

**Fix.** That path is removed, so such a file always writes upserts. Skipping it only after a notice was rejected: the bug also occurs
without a fault, for rows that are under a second old.

**Cost.** `rumordb load` of 4,000,000 rows with two of three columns into an empty table took 3.2 s instead of 0.17 s, and whole rows 0.14
to 0.28 s. Right after it, a node's directory had grown by 130 MiB instead of 26. Measured once each, on 3 nodes with 2 threads and 2 GiB,
on a busy machine with 32 cores.

**Tests.** `test_price_list_keeps_the_other_columns_of_a_row_that_its_node_has_not_seen`.
