# A forced purge loses the rows that a cut-off node has published by a rename (open)

**Found by** an independent test of concurrent DDL (by a model).

**Symptom.** A cut-off node renames a table. The other side truncates it, and `PURGE` or a full disk forces the purge. After the heal, the renamed table lacks the rows, and a `forced_purge` conflict is listed.

**Why no complete fix exists.** The argument is by reasoning. Take two executions that differ only in whether the cut-off node renames the table, in a cluster where it stores no replica of the rows.

1. The rename is accepted, because a network partition refuses no write.
2. The other side gets the same messages in both executions, so it does the same in both.
3. Without the rename, it must discard the rows. `PURGE` is the operator's request to do so without the silent node, and a full disk that kept them would refuse writes for as long as the network partition lasts.
4. So it discards them with the rename too, and no copy is left.

**What this does not prove.** An independent review (by a model) found two partial fixes, neither of which was tried.

- For `PURGE`, step 3 rests on its documented meaning, not on a requirement. It could fail without an effect while a member is silent. An operator could then free that space only by removing the member.
- A cut-off node that has a replica still holds the rows, as in the test. It could commit them as conflicts with their values before it applies the purge, so that all replicas converge. That saves only the partitions of its side.

Every other purge waits for all
members, and a forced one is listed with the names of the nodes that had not confirmed it.

**Test.** `test_published_row_stays_or_is_listed_with_its_values` (expected failure).
