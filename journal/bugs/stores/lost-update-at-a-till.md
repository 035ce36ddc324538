# A lost update across two transactions of a till was not listed

**Found by** the review of the manual's exceptions (by a model).

**Symptom.** A till selected a quantity, another till or the head office changed it, and the first till overwrote it. No conflict had the lost value.

**Cause.** A till's session recorded its queries, but its commit never compared them, and an outbox entry has only the read position of its own transaction.

**Fix.** The commit runs the comparison of the cluster's sessions on the local copy. For each changed value, the entry names a pending overwrite after its read position, so the replay takes all writers of that value as unseen.
No format and no rule of the replay changes. A batch starts a new commit at such an entry if it has written the key before.

The read set needs the ids of the session's own commits, and a till's commit has none. So the session numbers them in an origin of its own, which only the cuts of its read set have. A reload counts as a copy of each table.

**Rejected on paper.**

- Applying each entry at its commit gives it an id, but makes every sale wait for the local copy. That commit can also hold another till's entry, which would then count as the session's own.
- Sending the earlier read position for the whole transaction lists the till's own writes since.

**Cost.** An overwrite of a selected value reads its row twice more. A transaction that queries rows which it has written waits at its commit until the local copy has applied it.
An overwrite by another till that enters the outbox during that wait is listed with the transaction's value, and a later overwrite by the first till does not list it.

**Tests.** `stores/test_store_lost_updates.py`.
