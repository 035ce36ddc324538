# An erasure removes unseen writes, after a copy of the lost ones

## Problem

A deletion erased only the writes that it had seen. The others stayed, and were replayed without their predecessors, which produced conflicts that had not existed.
Four failing tests had this cause: a resent insert became a `concurrent_delete` with the whole erased row, an upsert listed `VALUES` that the row never had, a
connection's own increment became a `missing_row`, and the stored copy of a row survived beside its update. A fifth symptom was a copied late row that stayed without a warning.

## Options

All were compared by reasoning; only the chosen one was built.

| option | result |
| --- | --- |
| One more exception in the replay for each symptom | It cannot fix the resent insert: whether that equals an erased row depends on the erased row. |
| The erasure's entry lists the unseen operations to remove | No copy is needed, and nothing is lost if a partition cannot be searched. But every replica keeps all entries in memory for good, and a resent load has millions of keys. |
| The entry lists the commits to spare | It is small, but one conflicting row spares a whole resent batch. |
| **Remove all earlier writes in the frontier, after copying the lost ones** | Chosen. A replica decides once, while it still has all operations, and the copy is an ordinary row that a user can delete. |

## Details that were not obvious

- **The base.** The first idea was a joined frontier, as for seen writes. Then a write that arrives late is erased by an old deletion at the next erasure, and no replica
  looks at old deletions again. So each entry has a base: its rule covers the deletions above it. The search for copies lowers the base to the deletions that precede
  a stored write, which also cleans up after erasures of earlier releases.
- **Increments.** A replay keeps the last two writers of each origin, so a conflict names only two of five lost increments. An increment is copied if a later commit of its node has lost.
- **No confirmed frontier is needed for safety.** A write outside the frontier stays and is listed. So `VACUUM` keeps its time bound while a node is down. The daily
  erasure runs as a purge job, and is forced after a day. If it then cannot search a partition, it uses the old rule rather than miss its bound.
- **Dropped tables.** A purge discards the deletions that its `DROP` has seen, so those must not decide about unseen writes that outlast it. The rule is limited to what
  the removal has seen. One race remains: a replica that finishes the erasure before it hears of a concurrent `DROP` removes such a write, and another keeps it
  as a `dropped_table` conflict. No value is lost, because the copy exists, but the digests differ. Keeping the deletions would fix it, and keep every deleted key of every dropped table.
  **Fixed later** by [markers](erasure-beside-a-removal.md).
- **Updates after the deletion** are not erased. Whether one has found a row depends on inserts that an expiry can remove at different times. `VACUUM` warns, and `VACUUM FULL` erases them.

## A wrong guess: the resent insert

The test of the resent insert still failed with the new rule, and in 3 of 3 runs of release 0.2 it had failed on the same line: *before* its `VACUUM`. The unseen insert came
first in replay order, so it was the row's inserter and lost to the deletion. The erasure explains only the other order. So a replay now remembers the equal inserts of a row, and
a deletion that has seen one has seen the inserter. Only commits with the metadata field `ResendRule` are judged so, which keeps the conflicts of stored commits.

## Costs

Each erasure replays the conflicting keys that have a deletion, twice. On one node with 1,000,000 rows and 100,000 conflicts, three runs of `VACUUM` after a deletion of 1% took
2.05, 2.18 and 1.98 s, against 1.72, 2.24 and 2.12 s before (measured at optimization level 1 on a busy machine, not alternately). A copy does not expire with its table's retention period, which the derived conflict did.

The storage model passed 150 seeds with this rule beside erasures of the earlier one, and 150 more with expiries. Its `DROP` is ordered with the erasures, because of the race above.

## VACUUM FULL

Removing single deletions had failed before: an old disk brought the row back ([deleted keys stay](../bugs/storage/deleted-keys-stay.md)). A new generation has no such problem,
because an old disk's rows belong to the purged one. The statement is a `TRUNCATE` and an `INSERT` in one transaction. It asks all nodes for their acknowledged commits
before the read, before the commit and after it. The second answer fails the statement, and the third can only warn.

## Void commits

Truncation copied the void batches of each retired log file into the next one. The command names the seals whose batches it no longer copies, and the node then forgets
that it holds them. Discarding them by a timer was rejected, because a returning disk can still make them valid.
