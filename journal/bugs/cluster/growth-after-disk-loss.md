# A single node that lost its disk while it grew blocked the cluster

**Found by.** An independent, model-run test of layout changes and lost disks.

**Symptom.** The change stayed in `duplicating`, although the new nodes held all rows.

**Cause.** The split replicas cannot refill the old one, and a recovering node confirmed only `switching`.

**Fix.** It confirms every phase if its old replica has no source.

**Cost.** None. Rows that no new node had copied still keep the change from ending.

**Test.** `test_growth_of_one_node_ends_after_its_disk_is_replaced`.
