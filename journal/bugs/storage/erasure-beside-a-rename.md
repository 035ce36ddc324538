# An erasure beside a rename lost rows silently

One side of a network partition renamed a table. The other ran `DELETE FROM t; VACUUM`. After the heal the rows were in no table, recycle bin or conflict. The `late_write` of a
deletion is derived from the row that it removes. The erasure copies that conflict first, but this one did not hold the rename, so it saw none.

| option | result |
| --- | --- |
| The erasure waits for a confirmed frontier. | Rejected: it must keep its time bound while a node is down (I9). |
| It keeps the values of each deletion by a query, or the renaming side keeps its own. | Rejected: the first erases nothing, and with the second replicas differ and erased values return. |
| It lists every such deletion while a node is unreachable. | Rejected: almost all of those conflicts are false. |
| Replay lists a late deletion whose row is erased, with its key and without values. | Chosen. |

A deletion is never erased, and its commit has all that decides whether it is late. So the conflict is a function of the replica's commits, and needs no new stored data.
Its id hashes neither values nor erased operations, and equals that of the conflict with the values. A copy in the archive, or a user's deletion, therefore hides it.
Of concurrent deletions only the first lists the key, as before the erasure. Under a retention policy the conflict ends after a retention period, like a write that has lost to a deletion.

The preparation of an erasure must not see this conflict. It copies each `late_write`, so a second `VACUUM` would replace the copy that has the values. The search passes it on separately.

## What remains

Without a replica on the side of the rename, the values are lost, and only the keys say what to reload. Replay also cannot tell why a row is missing, so an erasure can add a conflict with a key in three cases:
the row had expired, a lost update had listed it under another kind, or the transaction had also deleted by key a row that did not exist.

## Why the values cannot always be kept

The side that erases or purges gets no message from the cut-off node. So its run equals one without the rename, in which `VACUUM` and `PURGE` must remove the values while a node is down.
After the heal all replicas must be byte-identical, and those of the erasing side can regain the values only from the cut-off node, which in general has no replica of their partitions.

This holds only given the time bound of an erasure, which is a choice of the design: an erasure that waits for every member loses nothing. It also does not cover the partitions
of which the cut-off side has a replica. Such a replica now [commits the conflicts with their values](forced-purge-beside-a-rename.md) before it erases them. Those values return to the other nodes, after a `VACUUM` that has warned
about the unreachable one. The replicas stay equal, because the copies are commits.
