# A forced purge loses the rows that a cut-off node has published by a rename (partly fixed)

**Found by** an independent test of concurrent DDL (by a model).

**Symptom.** A cut-off node renames a table. The other side truncates it, and `PURGE` or a full disk forces the purge. After the heal, the renamed table lacks the rows, and a `forced_purge` conflict is listed.

**Why no complete fix exists.** The argument is by reasoning. Take two executions that differ only in whether the cut-off node renames the table, in a cluster where it stores no replica of the rows.

1. The rename is accepted, because a network partition refuses no write.
2. The other side gets the same messages in both executions, so it does the same in both.
3. Without the rename, it must discard the rows. `PURGE` is the operator's request to do so without the silent node, and a full disk that kept them would refuse writes for as long as the network partition lasts.
4. So it discards them with the rename too, and no copy is left.

**Fix of the rest.** An independent review (by a model) noted that a cut-off node with a replica still holds the rows. Each node now looks once a second for a rename that a purge or an
[erasure](erasure-beside-a-rename.md) has not seen, in the replicas that have not discarded the rows. It reads the cut with the rename and without the purge, and commits the `late_write` conflicts of that cut to the archive.
These are ordinary commits with the usual ids, so no rule of the replay and no format changes. With three regions, a region that is cut off has every partition, and no row is lost.

A replica discards rows a minute after it reads the purge, which leaves the copy time to start. A `VACUUM` ends that delay, so it first waits for the copies.
While any disk is full nothing is copied, because the copies would take the space that the purge is freeing.

**What was rejected.** The same review suggested that `PURGE` fail while a member is silent. The last release documents that it does not, and scripts that must remove values during an outage rely on that.
It would also not help a full disk.

**Cost.** Purged or erased values can return as conflicts after a heal, and the next `VACUUM` warns about them. After an outage of under a minute, each replica can commit the same copies.
The catalog keeps one version vector for each commit of a purge.

**Tests.** `storage/test_removals_beyond_a_partition.py`. Its case without a cut-off replica is an expected failure.

**A further cost,** found by an independent test (by a model). A transaction that begins before an erasure and commits a rename after it also brings the values back as a `late_write`, without any fault.
The erasure has missed that rename too, and omitting the copy would lose the rows that the rename has published. No fix was tried. `storage/test_rename_after_an_erasure.py` is an expected failure.
