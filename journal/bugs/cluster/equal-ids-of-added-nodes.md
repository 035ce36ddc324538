# Two added nodes got one id

**Found by.** An independent, model-run test of layout changes and lost disks.

**Symptom.** Two operators ran `add-node` on the two sides of a partition, and both got keys for n3.

**Cause.** The id followed the highest one in the operator's own files.

**Fix.** A side without a majority skips 100 to 999 ids, by a hash of the hosts. The command also repeats its request after a second, before
it writes keys, and fails if another node has taken the id.

**Other attempts.** Requiring a majority was rejected, because requests on both sides are promised to take effect.

**Cost.** Such a node has a name like n417. Two minorities still collide with a probability of about 1 in 900 for each node.

**Test.** `test_additions_on_both_sides_of_a_partition_get_different_ids`.
