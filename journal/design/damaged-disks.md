# Damaged and full disks

## Problem

A damaged manifest or segment footer stopped a node at start-up. A damaged page failed every query at that replica, and
its compaction, for good. The history checker found both. With a failing log, frontiers became visible without being
durable, so a restart moved a node's queries backwards.

## Options for a repair

Only the last was built; the others were rejected by reasoning.

| option | why not |
| --- | --- |
| Set the replica aside at the first wrong checksum | One bad page makes a single node's whole database unavailable. Three replicas with one bad page each would all be set aside. |
| Fetch only the commit ranges of the damaged segment | Masks and resolved rows in other segments depend on its rows, and a vector cannot describe a hole (I3). |
| Copy the file from a peer | Segment boundaries are local. |
| **Set one replica aside once a peer has verified its own, then recover as from an empty disk** (chosen) | It transfers a whole partition for one page, and the node coordinates no query meanwhile. |

Readers are in several crates, so the page cache records any failed read, and the maintenance thread reports it. The
same exchange serves the periodic scrub: a digest at a published cut, which needs no pause in writes. A replica whose
checksums are right is replaced only if both others agree on a different digest.

At start-up nothing can be served, so the whole directory is set aside without asking, unless the node is the only
replica. A manifest of a later format version is refused, not treated as damage.

## Damage that nothing reads

The history checker damaged a stopped node's segment, saw equal digests, and then could not export the replica. A
segment's digest is stored in the manifest, so it outlived the damage until the daily scrub.

| option | why not |
| --- | --- |
| Verify all files before the node opens | 2.4 GB for 3e7 wide rows would delay writes by many seconds after each restart. |
| Start a scrub pass at each boot | It has no rate limit, and `system.replicas` could still answer before it ends. |
| **Verify one segment at a time in the background, and let a digest wait for the segments of earlier boots** (chosen) | The first `system.replicas` after a boot reads what the background has not reached. |

The rates, 32 MiB/s after a boot and 1 MiB/s afterwards, are reasoned: a node of the full-size cluster takes 75 s for the
first pass and 40 minutes for a later one.

## A full disk

Commits fail with 53100 until a write succeeds again. Queries keep the last durable frontier and carry a notice, and DDL at
other nodes does not wait for that node. The alternative, showing frontiers that are not durable, is fresher and breaks
monotonic reads across a restart. While a node that is up cannot apply deltas, the stable frontier of the cluster stands still.

## What failed

- A block that is still stored as it arrived was sent to peers without verifying its pages, which would have copied the
  damage. We found this by reading the code. `damaged_block_is_not_supplied_to_a_peer` covers it.
- A replica that could not write demanded the same repair again at once, in a loop. We noticed because one test took over
  60 s; it takes 5 s since the fix.
- Each failed write left an empty log file.

## Not built

The scrub has a low priority but no rate limit, and reads through the operating system's cache. Replicas that are all
damaged in different pages were [combined later](../bugs/storage/replicas-damaged-in-different-pages.md).

## Unreadable blocks and full disks

`EIO` on one file ended a node at each start. A failed read now counts as damage: storage sets its files aside, and the commit log skips the
unreadable blocks like frames with a wrong checksum.

`DROP TABLE` could not free a full disk, because the commit and the checkpoint must write. A ballast file would need the size of a checkpoint on every
node, and other writers would take its space once it is released. So commits to tables are refused while less than a reserve is free. On a file system
of 300 MiB, one node refused inserts at 26 MiB free, accepted the `DROP`, and had 288 MiB free 80 s later (measured once). Deltas from other nodes, and
other programs, can still use up the reserve.
