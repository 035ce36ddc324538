# What a write has seen

## Problem

Three ordinary patterns lost a write with an empty `system.conflicts`, and a fourth recorded a conflict where there was none.

| pattern | cause |
| --- | --- |
| Two clients read 10 and write 9 | The rule took an equal value for no loss. But each 9 stands for a decrement |
| Two connections of one pool do the same | A commit was judged against its session token. The token orders commits, so it also holds the pool's other writes and the earlier commits of the origin, which the session never read |
| Two clients change one primary key | Each wrote a deletion and an insert, and a second deletion is no conflict |
| An insert a day after a deletion | An insert reads nothing, so its token lacked the deletion |

## Decisions

**Ordering and judgement are separate.** Replication orders commits by the closure of their origin, and never looked at the vector of a
single commit. So that vector now holds the cut that was read, and no commit carries a second one. The exception is a commit with DDL
and rows, because the catalog derives a table's creating cut from the vector.

**A `SELECT` outside `BEGIN` counts.** The `UPDATE` that follows it reads its row again, and for a pool that read must include the other
connection's write. The session therefore remembers the cuts of its last queries. This has false positives that cannot be avoided:
"A selects, B updates, A updates" looks the same whether or not A used the value. A needless conflict costs less than a silent loss.
The limits of 60 s and one run of queries keep a pooled connection's old queries from causing them.

**The version is part of each commit,** in all three stored forms, and none of them needs a migration. The commit log adds a variant
to an enum whose first two have the encoding of the old `Option`. A page of a commit index appends the rules after its old contents.
A digest covers the rule only from version 2 on, so stored digests stay valid.

**Inserts after deletions.** The options were compared on paper, for 300 nodes.

| option | cost or fault |
| --- | --- |
| Every insert depends on its node's frontier | Exact. But about 3 KB of vector in each of a node's 300 deltas a second, for about one row each: it doubles the traffic |
| The frontier says which origins have deletions | Exact and cheap without deletions. It changes gossip, checkpoints and the log |
| A deletion older than 10 s counts as seen | Wrong across a partition |
| **The same, except for the nodes that the inserting node's notices name** | Chosen: two bytes without a fault. A clock that is over 10 s ahead can hide this one kind of conflict, in which no value is lost |

A connection's first commit also takes the readable frontier, so a script that deletes at one node and reloads at another has no conflicts.
