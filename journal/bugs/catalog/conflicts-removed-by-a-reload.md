# TRUNCATE and DROP TABLE removed the table's conflicts

Found by two independent, model-run tests, of clients and of the core.

## How it showed

Two concurrent updates left a `concurrent_update`. After a reload or a table swap, `system.conflicts` was empty, and the lost value was nowhere.

## Cause

Conflicts are not stored. They come from a replay of the operations, which those statements discard.

## Fix

The commit asks one replica of each partition for the conflicts at the statement's cut, and inserts them into an internal table under their ids.
Deleting such a conflict also deletes that row, so an erasure removes its values. The row stays on disk if the deletion was concurrent with the statement.

Keeping the operations of conflicting keys was rejected: a replica that is refilled during the discard receives parts of histories, whose replay gives false conflicts.

A `DROP` must work in a partition, and on a full disk, whose reserve holds the copies. So it gives a warning, and loses conflicts, if a partition has no replica that
answers within 10 s, or more than its share of the size limit. That is 8 MiB if a node is short of memory or disk space. Otherwise a second search takes
up to an eighth of what the fullest node has free of each, at most 256 MiB, less the transaction's own writes. Failing the statement beyond that was rejected:
only a superuser can delete conflicts, so an owner could not drop its table. Copying in several commits was not tried.

## Cost

One round trip to every partition, and a search for conflicts, in each commit that drops or truncates a permanent table. A replica that lags delays it by up to 3 s,
or by 0.25 s during an outage. The copies do not expire, and a later `DELETE` of their key does not erase them.

## Tests

`test_conflict_stays_after_a_reload` and `catalog/test_conflict_archive.py`, in which `test_conflicts_beyond_the_memory_of_a_commit_stay_after_a_truncate` is expected to fail.
