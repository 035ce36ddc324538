# Updates and deletions at a store

## The problem

A [store](stores.md) sends an entry again whenever it has no replicated receipt. The next gateway omits it only if it sees the receipt, which a partition or a pause prevents.
Two equal inserts count once. Two increments do not, and a second copy of an insert restores a row that the store has deleted in between.

## Where the identity of an entry goes

| option | result |
| --- | --- |
| One commit for each transaction, with its identity in the commit's metadata | Not built. A backlog of 140,000 transactions would wait for 140,000 round trips to the remote mirror, over an hour. |
| The range of the batch in the commit's metadata | Not built. Two copies have different ranges, and nothing says which operation belongs to which entry. Making the ranges equal needs a record at the store, which a restored disk lacks. |
| A field of `Provenance` | Not built. It changes the commit index, the deltas, the export and the digest. |
| **An operation of its own before those of the key** | Chosen. It has only a key, like `Skip`, so all formats carry it. It also outlasts an erasure of the values. |

I first wanted to stamp only the edits, and the inserts of a batch that is sent again. A paused gateway defeats that: its *first* copy commits last, after the store has deleted the row elsewhere.
So each write to a table that the store may edit has a stamp, and a table with only `INSERT` has none. The sales of the main job pay nothing.

A high-water mark for each boot loses an entry whose commit became void while a later one survived. The plan was to replay the key's whole history whenever a stamp is not above the mark.
Instead a stamp names the sequence up to which its commit depends on replicated entries. A key keeps that and the exact sequences above it, so its summary never needs the history.

## What an edit has seen

The commit's read cut is the cut of the local copy, so the gateway starts a new commit when that changes. The store's own earlier commits are outside that cut, and a vector cannot add them
without the head office's commits in between. A key therefore maps its writers to their stamps. An increment replaces its store's earlier one as a writer, because the two writers that a column
keeps for each origin would otherwise displace the head office's.

The first stamp counted the entries of all other boots as seen, up to the sequence at which its own boot had started. That is wrong: after a restored disk and one more restart,
this includes entries that the disk never had. A stamp now lists the boots on its disk. At seed 101 the model showed that an increment must not replace a writer that its own transaction
has not seen, because a `SET` later in that transaction would then overwrite it unlisted.

Three things failed in the first system test:

- Each receipt became a `concurrent_update`, because the store's cut lacks the previous receipt. The commit now names the table of receipts in its metadata.
- After a failover from an isolated gateway, no edit became visible until the heal. The local copy had followed that gateway's cut, which had only the store's own commits and receipts.
  The read cut now advances only if a row of the copy changes, or to a cut that is replicated. Pausing it while the gateway has a node down came too late: the gateway reads its own commits before it notices the partition.
  Dropping the dependency was no option: a deletion would find no row, and be lost.
- `ALTER TABLE` and `VACUUM FULL` give the rows of a table without a primary key new hidden keys, so an offline `DELETE` found nothing and vanished. A store now refuses to edit such a table, as PostgreSQL's logical replication does.

## Writes that a later copy hides

A test of region cuts lost 2 of 1,812 overwrites without a conflict. The replay order was: the first copy of a `SET` at a cut-off gateway, the head office's `SET`, the skipped second copy,
and another `SET`. The last had the head office's commit in its cut, but had read the store's value on top of it. I had assumed that a cut determines what its reader saw of the final order.
That does not hold once a transaction can move to an earlier position. The model shared the assumption.

| option | result |
| --- | --- |
| The store omits hidden commits from its read cut | Not built. A client of the cluster that reads the second copy loses the write too. |
| The skipped copy lists what it would have overwritten | Not built. It lists a value that is still in the row. It also misses a store whose cut gets the concurrent write before the only copy. |
| A write is unseen by each reader that lacks a first copy which precedes it | Not built. Each update of the head office during a partition would list the one before. |
| **The same, only for that store, or for all readers once a second copy follows the write** | Chosen. It changes no row. It does not compare columns, so it can list a value that was read. |

The model now computes the order in which each transaction has read the others. It also has short histories on one key, because it compares counts, and false conflicts can outnumber a missing one.
At seed 1313, a transaction's own increment displaced the hidden writer before its `SET`, so a commit can now count as hidden from itself.

## Writes that a rejected edit hides

That rule needs a first copy. It missed a write that a pending edit hides if the gateway then rejects that edit, or if its commit becomes void while a later one survives. The model excluded both cases.
A first attempt to reproduce it failed, because the store must receive changes while its entry does not arrive. A proxy that drops only large requests does that.

| option | result |
| --- | --- |
| The local copy marks a key whose confirmed row changes under a pending overwrite | Not built. A reload has no earlier row to compare with, the mark must be durable, and a commit would read it from disk at its transaction's cut. A mark for the whole key also lists the other columns. |
| The gateway remembers the keys of rejected transactions | Not built. The next gateway does not have them, and a void commit is not rejected. |
| **A stamp names the pending overwrite from which the transaction has read each column** | Chosen. It does not depend on what the cluster has changed, so the outbox restores it, and a commit reads only a snapshot of a map in memory. |

If the overwrite applies, it is the column's writer, and nothing more is listed. Otherwise the next overwrite lists the cluster's value, also if that has never changed: only the rejected transaction had read it.
The first version dropped a mark once the copy's cut had the overwrite, but that commit can still become void. A mark now lasts until the outbox releases its entry, and the replay ignores it if the key has that entry and the read cut covers it.
The mark has the overwrite's sequence, because that can also hide an earlier write of another till. The map has one entry of two integers for each overwritten value, and none for an increment.

## Erasure

A deletion erases the writes that precede it. The second copy of a deletion is skipped, and can follow the store's next insert of that key, which it would erase.

| option | result |
| --- | --- |
| A deletion erases nothing unseen if the erasure's frontier has an earlier copy | Built. The model failed at seed 13: the earlier copy arrived after the erasure, the writes between the copies counted again, and the row changed when the files were rewritten. |
| **A store's deletion erases only what it has seen, and its store's earlier writes** | Chosen. These precede every copy, so no erasure changes a row. A concurrent write of another client stays on disk, as a conflict. |

That rule first included the deletion's own transaction. Seed 22 lost a row: the second copy of a transaction that deletes and inserts a key erased the insert of the first.

The late copy of a paused gateway *follows* the deletion. It is in no row and no conflict, so its values would have stayed on disk unnoticed. Any deletion of the key therefore erases a write
whose earlier copy is in the frontier.

## Whose row it is

The design allowed edits only if the store's column is in the primary key. The reference schema has it outside, so the gateway reads such rows and checks the filter before and after each edit.
A row that is not yet visible escapes that read, so a stamp also names the store's column, and the replay refuses an update of another store's row. A deletion cannot have that condition,
because the erasure would have to know whether it applied. The gateway drops a deletion that finds no row instead.

## The local copy

A pending insert needs only its sequence. A pending edit needs the row at the cut, because the feed says nothing about a row that a rejected or ineffective edit has left as it was.
Reloading in that case would follow each `SET` of an equal value. A second table keeps those rows. It also has the covered sequence, in the same commit: with that only in the state file,
a crash between the two would apply a covered increment again.

## Receipts

| option | why not |
| --- | --- |
| A retention period | The last receipt of an offline store must not expire, and each expiry makes a key with a long history replay. |
| A periodic `VACUUM FULL` | It fails while any store is connected. |
| **A connection deletes its row after 256 writes and starts another** | Chosen. The daily erasure removes the updates, and one deletion remains for them. |

## Resident memory

A store had 149 MiB resident, of which 37 MiB were its own. The rest are clean pages of an executable with 170 MiB of code, which the kernel maps around each fault.
`MADV_RANDOM` and `MADV_NOHUGEPAGE` on those mappings changed nothing, with a warm or a cold page cache: the peak stayed between 134 and 143 MiB in a short run.
At a61d15bc, a store has 140 MiB resident when it starts to serve, of which 22 MiB are its own, and 161 MiB after one query. With the executable on tmpfs, that is 112 and 135 MiB.
Unmapping them periodically would lower the figure and free no memory, so it was not built. A smaller executable for stores, or one whose functions are ordered by use, would help. Neither was tried.

## Tests

`random_stamps.rs` compares storage with a model that applies each transaction once, under overlapping batches, gaps, restored disks and erasures. `test_random_edits.py` checks
in each cut of the store and of the cluster that counters equal the sum of their events, while gateways are cut off, paused and restarted.
