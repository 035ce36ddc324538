# Store nodes

## The problem

A store must keep selling while its link is down, and 300 machines cannot put a member into each of 1,400 stores. A member would also be the wrong
thing there: it receives other stores' rows and the superuser's password, cannot total its own day offline, and blocks layout changes and purges.

## The store is a client

| option | why not |
| --- | --- |
| An origin for each store | It needs no deduplication, but each version vector grows by 1,400 entries and by one with each boot. A stolen store could send two contents under one commit id, and replicas would diverge. |
| Commits with the store's timestamps | A wrong clock could backdate writes below a confirmed frontier, or advance the cluster clock. |
| **A gateway commits for the store** | Chosen. The cluster's protocol and stored formats do not change, except for one privilege that marks a store's role. |

The link is the SQL endpoint, with one procedure whose parameter is a binary message. That reuses TLS, SCRAM, connection limits and draining. Channel
binding authenticates the gateway, so a store needs no certificate of the cluster and survives their rotation. The first plan identified a store's role by
its name. That would have locked out every existing role called `store_17`, a likely name here. A marker that `REVOKE` can remove would have failed open.

Rows travel as text with their column ids and names. The gateway parses them with the code of any client's literals, so an untrusted store cannot place a value
outside its type, a widened type needs no rule, and a rejected transaction is easy to show as SQL.

## The outbox

| option | result |
| --- | --- |
| A table of the store's one-node cluster | Not built. Each released entry would leave a deletion that is never reclaimed, and a damaged replica of a one-node cluster is set aside, with the only copy of the sales. |
| A `redb` file | Built, and it passed the tests with kills, old disks and a full disk. One changed byte of one entry then made the next start fail with "All roots are corrupted": the store could neither sell nor forward any of its other entries. |
| **Append-only files of frames** | Chosen. It took about as many lines as the wrapper of `redb`. A damaged entry becomes one rejection. |

The cluster's commit log was no option either: its frames, index and release rule are those of origins and mirrors.

A commit writes only the outbox. The local copy applies entries before the next query, or never if the cluster's changes bring the rows first. So a
commit has one fsync, the copy has one writer, and the copy can be thrown away.

The first version started one blocking task for each append. Tasks whose entries an earlier one had written still waited for the lock, so 4 tills left 57
threads. With 8 tills and 140,000 commits, the next query failed with `53200`. Now only the first append of a group starts a task.

## Receipts

A high-water mark is wrong on its own. If batch 1 becomes void with its gateway's disk and batch 2 survives on a mirror, the mark says that both are there.

| option | why not |
| --- | --- |
| One row for each batch | 1,400 rows a second that need a retention period, and `system.stores` would scan them all. |
| Wait for each batch to be replicated | Nothing would reach the gateway's side while its region is cut off. |
| **A mark, with the unreplicated commits on which it relies** | Chosen. If one of those is void, a second, lower mark counts. Each connection has a row of its own, so a failover causes no conflict. |

The unit test of `receipts.rs` covers that rule. The system tests destroy a gateway's disk, but do not construct a surviving later batch.

If a receipt is not visible at the next gateway, the batch commits twice. For inserts that is harmless, except beside a deletion of the row. For an increment it
would not be, so replay [skips an operation](store-edits.md) by its store, boot and sequence.

## Failover to a gateway that lacks replicated entries

An independent test cut n0 off, forwarded sale 2 through n1, and moved the store to n0. The store does not resend replicated entries, and nothing made the new connection
depend on them. So n0 committed sale 3 with a mark that also covered sale 2: its cut had a gap, `complete_until` was too late, and the local copy deleted sale 2.

Now a receipt returns the gateway's token of the last replicated batch. The store writes it to `outbox/released_cut` before it removes entries, and sends it with the
first batch of each connection and with each request that can cause a reload. A gateway that cannot read that cut fails, and the store tries the next.
Keeping entries until all nodes have them was not built: one stopped node would fill every store's disk.

That first version still lost the dependency in two cases: a damaged or missing `released_cut` was ignored like the token of another cluster, and with no free block the
entries were removed before the file was written, so a crash could come between. The test above showed the gap with a damaged, a missing and an outdated file.

| option | result |
| --- | --- |
| Two copies of the file, in preallocated space | Not built. It makes the cases rarer, and a copy-on-write file system still needs a free block. |
| The gateway looks for the receipt of the previous entry | Not built. A cluster that is restored from a backup never has it, and the store no longer knows that entry's boot. |
| **A cut that cannot be verified means all commits** | Chosen. The file has a checksum and the sequence that its cut covers, so the store detects all three cases. For any token that it has not issued, the gateway takes a confirmed frontier. |

The price is that such a store forwards nothing while any node is down. It keeps selling, and its first receipt gives it a cut again.

An old or empty disk cannot be detected: its files are consistent. It would need a confirmed frontier at every start, so that no restarted store could forward while
a node is down. The manual states that limit instead.

## Failover to a gateway that lacks a grant

A gateway cannot tell a `GRANT` or an `ALTER PUBLICATION` that it has missed from one that was never made, so a cut-off gateway rejected valid transactions.

| option | result |
| --- | --- |
| A rejection waits for all nodes, as for an unknown column | Not built. One failed node and one row outside the filter would hold back all later sales of the store. |
| It waits for all nodes that are not suspended | Not built. A cluster of three suspends no node, and neither does any cluster while a region is cut off. |
| Each entry holds the cut of its definitions | Not built. That takes kilobytes for each sale on 300 nodes. |
| **It waits for a majority, and for the cut of the store's copy** | Chosen. The first batch of a connection has that cut. A majority can still reject what needs a grant of the minority that the copy does not have. |

The receipts of a gateway without a majority also revoke no privilege at the store, which would otherwise refuse its tills' commits.

## Failover from a cut-off gateway

The cut of the local copy then has commits that no other gateway can read, if only the receipts. The copy stalled until the heal. A gateway now answers such a request with a reload.
Without a lower bound, a store that moves *to* a cut-off gateway would lose newer prices in the same way. So the reload must include the copy's last cut that was replicated.
Reading the changes since that cut would avoid the reload, but the store has no record of the rows that it must undo.

## Changes

`rumordb.changes` subtracts two snapshots that are built from the same segments. The alternative was to list the keys with operations in only one cut and to look
each up twice. The subtraction needs no lookup for a plain insert, and covers expiries without a rule of its own.

The two sides are ordinary scans of table ids that have no rows, with an overlay that names the real table and the earlier cut. The fused scan and its caches
already skip tables with an overlay, and filters, joins, retries and memory limits apply unchanged. A service with cursors, like that of `system.conflicts`,
would have brought all rows to the coordinator.

One query for each store would be 1,400 scans of all partitions in each round. A gateway instead groups the requests by their cut, and answers all at one new cut. So
its stores form one group after one round, and it needs no buffer of past changes.

## Copied tables and erasure

An `ALTER TABLE` that copies a table gives all columns new ids, and the first version then matched them by the names that the store knew. After `RENAME amount
TO amount_cents`, `ADD amount` and a copy, an offline value was stored in the new `amount`. Comparing names and indices would not detect a last column that is dropped and added again.
The catalog keeps dropped definitions, so `trace_copied_columns` takes a column's last name in the source table and finds the column that the copy declared with it.
Copies of one transaction have no order, so a column that an intermediate copy has renamed gets no match, and the transaction is kept as a rejection.
The result is part of `PublishedTable`, so the gateway and the local copy use the same mapping.

A reload dropped the earlier tables, but erased values stayed in the active file of the local copy's commit log until a restart. Each reload now retires and truncates that log.

## The outbox and the local copy share a disk

On a busy machine, a store with a full disk exited at its restart. The local copy had been admitted a commit of 5 MB, with a reservation for its log and its replica.
The outbox measured only the free space, and took the replica's part. The replica refused the commit, all later commits waited for it, and so the outbox could release nothing.

Appends now leave the reservations free. Another program can still take the space, so a refused commit fails with `53100` after 3 s, the outbox releases its replicated entries
before the copy commits again, and a starting store removes a copy that it cannot open. Removing the copy at each start with a full disk would be simpler, but an offline store would lose its prices.

## What is not built

Subqueries in filters, a notice that names lagging stores, and a limit on the rate of backlogs.
