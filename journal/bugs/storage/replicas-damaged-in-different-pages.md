# Replicas that were damaged in different pages stayed unreadable

**Found by** a model's review of the limits in the documents and the journal.

**Symptom.** With one damaged page in each of three replicas, queries failed with `XX001` for good, although each value had two intact copies.

**Cause.** The only repair replaced a whole replica by an intact one.

**Fix.** Without an intact peer, a replica rewrites each damaged segment, column by column. It asks the peers for the values that it cannot read, by commit and ordinal. The rows keep
their order, so the flags stay valid. Damaged resolved rows and summaries are replayed. The other replicas repair themselves too, or are replaced from the first.

After a split, two replicas can number the operations of a commit differently. So a reply must agree on all ordinals of its commits, and on each column that both can read.
The new segment must also have the stored digest of the old one, if that has any.

| rejected by reasoning | why |
| --- | --- |
| Build a new replica from the commits that any peer can supply | One load is one commit, which can be damaged at all three. |
| Find the operations by key | A segment with ascending keys has no index pages, so a damaged key column leaves no key. |

**Cost.** Two messages in the peer protocol. A node holds one rewritten segment in memory. A repair that cannot finish is repeated with each scrub, at most every 10 minutes in the end.

**Damaged footers.** A node that cannot open a segment sets all its replicas aside at its start, so three such nodes left no source. Each now answers pulls from the replicas that it
last set aside, with their logs, outside the ranges of sequences that the manifest records for the unreadable segments (`storage/src/recovery/salvage.rs`). Until the refill
ends, those files stay open, and their recent rows in memory.

**Still open.** A replica with a damaged commit index cannot name its operations. A commit stays missing if it is in the range of
a segment with a damaged footer at all three replicas.

**Tests.** `test_replicas_that_are_damaged_in_different_pages_are_combined`, `storage/test_damage.py`, and `repair.rs` of the storage tests.

[A later fix](damaged-manifests-of-all-replicas.md) covers damaged manifests.
