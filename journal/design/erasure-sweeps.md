# Sweeps remove what no deletion can erase

## Problem

An erasure removed only operations that precede a stored deletion. Four kinds of data had no such deletion, and stayed for good:

| data | how it was shown |
| --- | --- |
| The values of a `dropped_table` conflict, also after its deletion | `test_vacuum_erases_a_deleted_dropped_table_conflict` failed for `DROP` and for `TRUNCATE`. |
| A [marked write](erasure-beside-a-removal.md), at a replica whose purge had discarded the deletion before the erasure arrived | By reasoning at first. `replica_that_purges_before_a_concurrent_erasure_removes_the_marked_write` builds that state and searches the files. |
| The markers, with two hashes of the key | The first column of the marker of an integer key is that key, so no guessing was needed. |
| The id of each deleted conflict, with the same hash | Found while fixing the markers. A marked write is usually a conflict that the user then deletes, so removing only markers would have kept the hash. |

## Options

All were compared by reasoning; only the chosen one was built.

| option | result |
| --- | --- |
| A marker for each deleted `dropped_table` conflict | It removes the values, and keeps one more hash of the key for good. |
| Delete markers and ids as rows | A deletion keeps its key, which is the hash. Removing single deletions [brought rows back from old disks](../bugs/storage/deleted-keys-stay.md). |
| Remove a marker once a confirmed frontier holds its erasure | A node that returns after its removal as dead can still bring a `DROP` that needs it. It also gains nothing while the generation exists, because the deletion has the key itself. |
| Markers with a salted or shorter hash | The salt must be stored beside them, and a collision erases another write. |
| Every erasure copies all `dropped_table` conflicts and discards their writes | One round of requests fewer, but a week of a store's writes would be copied at about ten times their size without anyone having asked. |
| **An erasure names generations, and discards all their operations in its frontier** | Chosen. |

## The rule

A *sweep* is a catalog entry in the erasure's commit. It extends the commits that a generation has discarded to the erasure's frontier. So the code of a purge removes the rows, refuses earlier
cuts, informs the replicas that pull, and waits for open transactions. The internal tables of markers, copies and deleted ids count as generations. A first round of requests finds what needs
a sweep, and a second one, only then, commits copies of what must stay. Those follow the frontier, so the sweep spares them.

It needs no confirmed frontier. A write outside the frontier stays and is listed, and a marker follows its write: a frontier with the marker has the write too, so a sweep that
discards both leaves nothing to mark. The markers of all other generations are copied.

Separately, the rewrite of an erasure now removes the marked writes of a discarded generation. Otherwise `VACUUM` could return without a warning before the next sweep.

The deletion of an archived conflict used to look up its copy and delete that row. Sweeps replace this, and the repair of a copy that was made during its deletion.

## What it costs

- After the deletion of one archived conflict, the next erasure copies the whole archive. After that of one `dropped_table` conflict, it copies the others of that generation, and those copies do not expire. Neither was timed.
- Only `VACUUM FULL` sweeps the deleted ids. If it ran daily, a conflict that a cut-off node had copied would return after each outage. `VACUUM FULL` requires all nodes, so only a copy at the same moment can do that.
- A table that only void DDL has created is not swept, because the lost disk can return and make it a live table. `VACUUM` warns about its values, as about void rows.

## Checks

`sweeps.rs` searches the files of a node for the value and for the key, before and after. The storage model has two new workloads that delete conflicts beside concurrent removals, purges, erasures and sweeps.
They and the four earlier workloads with removals ran 150 seeds each with equal exports. The two new system tests fail on commit 172fde5c.
