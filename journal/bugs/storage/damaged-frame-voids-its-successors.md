# One damaged log frame lost all later commits of a cut-off node

**Found by.** A model's review of the limits in the documents, and then shown on a cluster.

**Symptom.** One frame of an isolated node's log was damaged. On a running node, its later commits stayed invisible after the heal. After a
restart all of them were void, although their frames were intact.

**Cause.** An origin has no gaps, and no mirror had the frame.

**Fix.** A batch that is acknowledged without a mirror is written a second time, to the log of the bulk lane, and a read falls back to that copy.
So the damaged commit survives too. A read of the log also keeps the intact frames that precede a damaged last one.

Rejected by reasoning:

| option | why not |
| --- | --- |
| Fill the gap with empty commits | The node's own replicas have their part of the damaged transaction, which would become visible. |
| Commit the intact frames again under new ids | Their originals are listed as lost, and apply too if an old copy of the disk returns. The damaged commit is lost anyway. |

**Cost.** An isolated node's log grows twice as fast, and needs a second fsync, for which no commit waits. It writes no copy while less than
four times the disk's reserve is free, and then removes the files that hold only copies of small commits, because a model-run test found writes refused 20% earlier
(`test_cut_off_node_accepts_130_mb_on_a_disk_of_300_mib`). That disk now takes 127 to 130 MB, against 139 MB without copies. The copies of large commits share files with their originals, and stay. If both copies are damaged, the later commits are void as before, and stay in the log after `VACUUM`.

A later change also drops the copies in the file that is being written, which frees up to 3 MiB. That does not suffice for 130 MB in every run. In two runs before it, the
directory `storage` had 138 MB for 128,200 rows and 129 MB for 130,000. By reading, a storage log stays until merges have replaced all its blocks. So the case `row_count` stays an expected failure.

**Tests.** `test_damaged_frame_of_a_cut_off_node_loses_no_commit`, `a_damaged_frame_of_an_unmirrored_log_loses_no_commit`.
`a_notice_ends_if_a_damaged_frame_leaves_a_gap_in_an_unmirrored_log` now also removes the second copy, to reach the same state.
