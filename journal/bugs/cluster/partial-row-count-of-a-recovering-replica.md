# `system.tables` counted the rows of a recovering replica

**Found by.** An independent test of membership, repair and the loss of a region (by a model).

**Symptom.** The only running replica of some partitions had an empty disk, and `row_count` was 487 of 1,000 without a notice.

**Cause.** Any replica's answer counted for its partition.

**Fix.** A node that has not recovered reports no sizes, and each partition needs the answer of a replica that holds the stable frontier. Otherwise the query fails with `58R01`. `pg_table_size` and `system.recycle_bin` share the function.

**Test.** `test_row_count_is_exact_or_fails_beside_a_replaced_disk`.
