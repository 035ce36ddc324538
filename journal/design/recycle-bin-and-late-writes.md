# The recycle bin, and one rule for late writes

## The problem

At b7bc9374 a `DROP` or `TRUNCATE` hid rows and decided in the same commit what could be destroyed, with the knowledge of one side of a partition. Measured there:

| case | result |
| --- | --- |
| `TRUNCATE` of a table with 4,000 conflicts of 10 kB, on a node with 256 MiB | about half of them stayed |
| `TRUNCATE staging` or `DELETE FROM staging` beside `RENAME staging TO prices`, across a partition | `prices` was empty, and its rows were in no conflict |
| one connection copies a renamed table, and another counts its rows and drops it | the row of a cut-off writer was gone without a conflict |
| `DELETE`, then `DROP` of a renamed table | a late row was listed twice |

The session had 445 lines that guessed which read was "the copy", with limits of 4 renames, 10,000 rows, 10 s, 8 MiB and 512 KiB. More than twenty entries of this journal
(`bug-late-row-*`, `bug-rotation-*`) each added a guess, and each guess had a script that defeated it.

## The design

A removal commits `RetireGeneration`. Storage treats that generation as an ordinary table, so digests, exports, repair, expiry and erasure needed no change. `PurgeGeneration`
gives it the meaning that a `DROP` had, so the code that discards rows needed none either. In between, a replica of each partition copies the conflicts in commits of 512 KiB.

Late writes are derived by replay, like every other conflict. So they need no memory in the session, no size limit, and no knowledge at the time of the removal.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| How does a commit say which name it has used? | It stores the id of the last rename of each written table. A table that was never renamed costs nothing, and equal metadata is stored once for each page. | b7bc9374 marked only the commits that its catalog knew to be late, and inferred the rest from their dependencies. A token inherits a rename before the catalog has it, so writers had to wait up to 1 s for pending renames. |
| Where is the cut of a rename? | In an annotation beside its entry. | In the entry: its hash is its identity, and equal concurrent renames must count once. In the commit's dependencies: those of a transaction that copies before it renames hold more than the copy. |
| Two equal concurrent renames | Each keeps its cut, and a row that either lacks is late. | Their join lists fewer rows, but loses those of a side whose job stops before its copy. |
| What does a purge discard? | Only what the removals have seen. Other rows stay `dropped_table` conflicts and need no copy. | Everything in the confirmed frontier: a week of a store's writes would be copied at about ten times their size, and a forced purge would lose them. |
| Who commits the copies? | The replica, while it replays. | The coordinator, page by page: each page repeats the replay, or needs a cursor with failover. |
| A conflict and its copy are both in a cut | The search of a retired generation omits the ids that the archive has. That also resumes an interrupted copy. | One commit for all copies is the old size limit. |
| The name of a recycled table | `system.recycled_<id>`, because that schema is reserved. | A schema `recycle_bin` may exist already. `UNDROP` is one more change of a name that can race. |
| Its definition and owner | Those at the removal. | The current ones would show old rows to a new owner, and hide a column that a faulty migration has dropped. |
| When is space short? | When it is not *ample* beside the bin, by the rule that erasures use. The oldest tables go first, at a confirmed frontier. | Only on a full disk, as first landed: the reload of a table that takes half of the disk then fails with `53100` before the purge starts, and empties the whole bin. |
| An entry of b7bc9374 ends the same generation | It discards its own rows, and the others are conflicts. | Discarding both cuts loses the conflicts that only the new side had. |

A first draft dropped the retirement from the catalog when such an old entry arrived. The discarded set could then shrink with the order of arrival, after a replica had acted on
it. The catalog now keeps both, and the set only grows.

## A full disk that was never freed

In 2 of 16 runs, three full replicas kept a truncated table for good, without a log line. Its removal followed rows that they had refused, so it was not published.
Only a purge that was optional could run before that. As soon as a full node had fetched the DDL, it reported the table as excess, which made the purge due, and
so the purge waited for a publication that needed the purge. The first guess, that the forced purge did not reach those replicas, was wrong: it was never committed.

Any forced purge of the recycle bin now runs before the publication, whatever made it due. The race is certain to be lost if the purging node is itself full:
that case failed in 3 of 3 runs before the change, and passed in 3 of 3 after it.

## What it costs

- A rotation lists the late rows that the copy has too. Seven test functions that expected no conflict now expect exactly the late row.
- `system.conflicts` reads the commit index of a renamed table that has deletions or is retired, and replays all keys of a generation whose removal is late.
- A dropped table holds its disk space for a day. Segments under 64 KiB stay in memory, so the bin is also limited to a sixteenth of that.
- The first version resolved the definition of each retired generation in every copy of the catalog, and failed the test that 200 dropped tables of 60 columns retain under 30 MiB.
  It now shares the entries of the table, and resolves them at the first read.

## Checks

`random_purges.rs` runs writes, renames, removals, interrupted and complete purges, restarts and pulls at three nodes. Its model defines "late" independently, as concurrent with a
rename. 600 seeds passed for confirmed and for forced purges.
