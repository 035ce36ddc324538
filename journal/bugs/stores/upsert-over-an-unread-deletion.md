# A till's upsert undid a deletion without a conflict

**Found by** an independent test of stores (by a model).

**Symptom.** A till selected a row, another till or the head office deleted it, and the first till's upsert restored it. The same steps in the cluster list an `insert_after_delete`.

**Cause.** The store marked the value as unread, but the replay of an insert ignored that mark: it counted each earlier deletion of the store, and each in the read cut, as seen.

**Fix.** The mark is now `Stamp::UNREAD_VALUE_SEQUENCE`, and an upsert with it has seen no other commit's deletion. That applies only to commits with the tag `UnreadValueRule`, so nodes of release 465115b8 replay the same.
The old mark, the read sequence plus 1, could not serve: with an empty outbox, each upsert of an absent key has it too.

**Cost.** Up to 9 more bytes for each unread value. Unlike in the cluster, a deletion that is over 10 s old is listed too, because the time of a store's commit is that of its arrival.

**Test.** `stores/test_till_upserts_after_deletions.py`.
