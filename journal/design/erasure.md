# Erasing deleted values

## Problem

Storage keeps every operation, so a deleted customer's email stayed in segments, in the commit log and in `system.conflicts`. It was copied
to new nodes and to backups. [Erasure](../../docs/erasure.md) states the result. Options were rejected by reasoning unless a test is named.

## Options

| question | option | why not |
| --- | --- | --- |
| What triggers it? | The deletion alone | Conflicts and digests would change with each `DELETE`, and every older cut would have to be refused. |
| | A commit that lists the keys | The coordinator would collect millions of keys after a mass deletion. |
| | **A commit that names a stable frontier** (chosen) | One version vector a day, for all tables. |
| What goes? | Everything before the deletion | A concurrent write would vanish without a conflict. |
| | The values, leaving a stub of each operation | A stub without its time would change what an expiry erases. |
| | **The inserts and updates that the deletion had seen** (chosen) | |
| How often? | Hourly | A few deletions an hour in `sales` would each rewrite a full segment. |
| | **Daily** (chosen) | |
| Summaries | Discard all of the table, as an expiry does | Each counter would replay its history every day. |
| | **Replay only the deleted keys** (chosen) | |

## Expiries now keep deletions

An expiry used to erase a deletion once its key had no live time. With erasure, a live insert can be erased first, the expiry then takes
the deletion, and a replica that was away and still has the insert shows the row again. Letting the expiry spare only the deletions of
erasures that it has seen fails if the two are concurrent. So new expiries keep all deletions, and a deletion that an expiry of release 0.1 may
take erases nothing. The cost is about 9 bytes for each deletion in a table with retention (measured in the storage test, with an integer key).
The test that disk use levels off was split accordingly.

## What the tests found

- **A lost row.** The removal marks each deletion as pending again, to force a replay. A stored summary omits the position within a commit,
  so in a commit that deleted a key and inserted it again, the deletion counted as the later one and removed the row. The storage model passed 30
  seeds and failed within 60. The simulator writes one operation for each key and commit, and could not find it. The first fix depended on state that a
  restart loses while the pending flag survives; the second moves a stored barrier to the end of its commit.
- A change of a key whose insert had expired was a conflict only at the replicas that happened to replay it. It no longer is one.
- Found by reading: a merge that copies pages of long values also copied their minimum and maximum, which can be the deleted value.
  The commit log kept values in its active file and in the tails of reused files. An erasure now retires both.

## Runs

The storage model passed 250 seeds with erasures, and 250 with both erasures and expiries. The simulator ran 840 seeds with erasures, a third each
with plain faults, layout changes and returning nodes. Its check was wrong in three ways, and storage in none: it did not accept the refusal of a cut
before an erasure, it did not know that a commit with DDL has seen all earlier ones of its origin, and it ordered writes by their batch's timestamp.
All failing seeds pass with the corrected check. The history checker runs no `VACUUM`.

## A scrub at a cut that lacks a dependency

In simulator seed 2023203873 a scrub set an intact replica aside. The cut of a scrub is limited to what the requesting
replica holds. That replica was catching up, and held an erasure but not all commits of its frontier. Both peers held
them, excluded one more operation, and so agreed on another digest.

Ignoring the deletions outside the cut would not help once a peer has rewritten its files. So no replica computes a digest
at a cut that lacks the frontier of one of its erasures, or a commit that one of its expiries has seen.

## A conflict without a flag

In seed 236 of the model test with expiries and erasures, one replica omitted a `missing_row` conflict. The key had a deletion, an insert, and an
update that had not seen the deletion. The update had applied, so it had no flag. An expiry that had seen all three then erased the insert. The remaining
operations equal those of an update that has lost to an erased deletion, so the rule lists it. The search assumed that an expiry adds no conflict to
a key whose operations it has all seen. Only a replica with an unfinished erasure replayed the key, for its deletion.

A new flag would need the deletions from before the insert in each summary, and stored segments would lack it. The search instead replays either the keys of
the erased deletions or those of the updates that an expiry may retain, whichever are fewer. Tables without expiries or without erased deletions have no such keys.
The cost for a table with many of both was not measured.
