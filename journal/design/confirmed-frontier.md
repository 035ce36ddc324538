# The confirmed frontier, and expiries that only hide

## Problem

A `DROP`, a `TRUNCATE` and an expiry each hid data and decided in the same commit what could be destroyed, with the knowledge of one side of a network partition.
For expiries, four system tests showed the result: an upsert that added 5 to 100 points left 1 point and no conflict, an insert that had lost took effect, and `VACUUM` made a row appear (twice).
[An earlier attempt](../bugs/storage/deleted-keys-stay.md) had shown that each fix must keep something of an expired key for as long as any node can bring a write for it.

## The confirmation

Unless a test is named, an option was rejected by reasoning.

| question | option | result |
| --- | --- | --- |
| Who must answer? | A majority | It excludes no other node from writing. |
| | **Every member that is not removed** (chosen) | No space returns while a node is down, so a full disk forces the purge. |
| How do answers travel? | As a field of the gossip | Every node would carry one vector for each member, also in an idle cluster. |
| | **Questions of one node** (chosen) | 1,196 messages for 300 nodes, and none without hidden data: `three_hundred_nodes_confirm_with_two_requests_each`. |
| How many rounds? | One | A mirror answers, a node acknowledges a commit with it, loses its disk, and answers. Neither answer has the commit. |
| | **Two, which a restart or another layout state repeats** (chosen) | `commit_is_reported_by_its_mirror_after_the_loss_of_its_disk` |
| Queued commits | Report only the log | A commit behind a slow disk has no id yet. The reply now waits until it has: `frontier_holds_the_commits_that_are_queued_behind_a_slow_disk`. |
| Long transactions | A member answers once it reads all hiding commits | The first design. With an expiry each second and overlapping transactions of 20 s, no purge would ever run. |
| | **A member answers which ones it reads** (chosen) | The earlier ones are purged: `transaction_blocks_only_the_hiding_commits_that_it_lacks`. |
| Who knows the blockers? | `system.nodes` asks the purging node | That table must answer at once during a partition. |
| | **The purging node sends them to all, with a lifetime** (chosen) | One small message for each node and round while a purge is blocked. |

A wrong guess: the pins of cuts seemed to cover all transactions. They covered only those that read, and ended before the commit was queued. A transaction that only inserts,
or a long `COPY`, could have committed after the purge. Each write now pins a cut until its commit has ended.

Two kinds of writes stay outside a confirmed frontier. A node that was removed as dead is not asked. A node that starts on an old disk after its answer takes writes before it can know that
the disk is old, and refusing those would refuse the writes of every node that restarts behind a partition.

## Expiries

An expiry of version 4 only hides. Its purge is a second entry that repeats it, with the confirmed frontier.

| question | option | result |
| --- | --- | --- |
| What does the purge erase? | All expired operations in the frontier | A late row would leave `system.conflicts` seconds after it has arrived. |
| | **What the expiry has seen, unless an operation in the frontier keeps the key live** (chosen) | Late rows stay listed for a period, as before. |
| Does an unseen insert follow the expiry? | Always, as in version 3 | The insert that had lost still takes effect. |
| | Only if it has seen the expiry, as in version 2 | A write without a read has seen only its token, so it [yields to a row that is long gone](../bugs/storage/insert-yields-to-expired-row.md). A plain insert would also list a false `duplicate_key` against the hidden row. |
| | **If its timestamp is later** (chosen) | A commit's timestamp exceeds those that its node can read. So every insert after a visible expiry follows it, and so does every write outside the frontier. |
| The form of the purge | A reference to the expiry | Smaller, but every reader of a set of expiries would have to join the two. |
| | **A copy of its entry** (chosen) | Five version vectors for each step instead of two. |

Between an expiry and its purge, the search for conflicts would have replayed every hidden row, because it took each hidden row that was not erased for a late one. It now omits the rows that the expiry has seen.

The storage model has followed the code into a wrong rule [twice](expiry.md#a-row-that-returned). So `confirmed_purges_and_erasures_change_no_row` uses no model: it compares a node with one that
gets an empty commit for each purge and erasure.
