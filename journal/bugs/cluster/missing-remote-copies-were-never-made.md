# A commit that missed its remote mirror never got a remote copy

**Found by.** An independent test of membership, repair and the loss of a region (by a model).

**Symptom.** In a cluster of two regions with one node down, the writes of a short outage of the remote mirror were lost with their region 11 s later. Neither the metric of the mirror nor `unreplicated_commits` showed a risk.

**Cause.** Only replicas made the missing copies, and the only replica of some partitions in the other region was down.

**Fix.** While a partition has two replicas in its own region and the third is down, a node sends its replicated commits from its log to a node of another region, with the messages of the remote mirror. `unreplicated_commits` counts them until then.

**What remains.** The first two versions also did this while a partition had no running replica, or only one. That saved the commits that many tests of seals lose on purpose, so those no longer tested anything.
Such commits take two failed replicas. They count in `unreplicated_commits`, and get their remote copies when a replica returns.

**Cost.** Those commits cross the link once more, within the rate limit of reconciliation.

**Test.** `test_writes_without_a_remote_mirror_get_a_remote_copy_later`, and the simulator's seeds from 10000000000 on.
