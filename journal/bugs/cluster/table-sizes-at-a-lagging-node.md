# `system.tables` at a lagging node reported a partial count

**Found by.** An independent test of the changes to replication, membership and recovery (by a model).

**Symptom.** n2 of six nodes missed 1,000 rows, and started while the other replicas of its partitions were down. `row_count` there was 487, without a notice.

**Cause.** A report counted if its node held the stable frontier. A node that reconciles keeps its old stable frontier, which its own replicas hold, while the other partitions report their newest rows.

**Fix.** Unless a majority of a partition's replicas answers, the one that answers must also have all published commits, or have lagged only briefly. Otherwise the query fails with `58R01`.

**Test.** `test_row_count_is_exact_or_fails_beside_a_lagging_replica`.
