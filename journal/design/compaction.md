# The log, checkpoints and merges of a replica

## Problem

The disk writes 200 to 500 MB/s for all local nodes. A bulk load should write each row at most twice per replica, live
rows must reach 2.5M-row segments without a scan meeting many small ones, and the merge thread has the lowest priority,
so it can starve.

## Choices

**Blocks are read from the log.** A log, a flush and a merge would write a block three times; a file per block needs an
fsync per block. Instead a log record holds blocks as they arrived, the manifest refers to their byte ranges, and
the first merge makes a full segment. Row operations are compressed with zstd, because wide rows shrink about ninefold.

**Tiers by size, eightfold.** The writer merges the two lowest tiers (under 2,441 rows) itself, and writes the checkpoint
itself at twice the log limit. So a long or starved background merge does not let tiny segments or memory pile up.

**A merge is not durable by itself.** Its inputs stay until the next checkpoint. So merges need no log record, and the log
stays logical: recovery applies the deltas again.

**Small segments live in the manifest** (up to 64 KiB), so a small table costs no file and no fsync.

**Large files are synchronized every 4 MiB**, so that a commit's fsync does not queue behind a whole segment. This is
reasoned, not measured.

Measured with the `measure_storage` example (see `replica-storage.md` for the command and the machine):

| phases | bytes written | bytes stored | ratio |
| --- | --- | --- | --- |
| `bulk:150` | 1,467 MB | 731 MB, 19.6 per row | 2.0 |
| `live:3000` | 1,440 MB | 342 MB, 76 per row | 4.2 |
| `live:3000 live-random:3500`, with the merge to 2.5M rows | 3,719 MB | 749 MB | 5.0 |

Extrapolated to 12 nodes at 60,000 wide rows/s, replicas write about 70 MB/s in all.

A wrong guess: the plan was to merge all recent rows into one file at each checkpoint, to save a write of 670-byte
rows. Once it was clear that they compress to 76 bytes, writing the segments as they are was simpler and cheap enough.

A test found that removing a file is not durable: after a power loss an idle node kept the log of a dropped table.
Start-up now removes what the manifest does not need.

## Dropped tables

Sixty seconds after a replica learns of a `DROP`, merges discard the operations that it has seen. The trap: that replica
then supplies ranges without those rows, and a receiver that lacks the `DROP` would claim the commits and answer with an
empty table (I3). Waiting until all replicas hold the `DROP` does not help a replica that returns with an empty disk. So
such a delta carries a `Discarded` marker, and its receiver refuses to read the table.

A `DROP` that a seal later declares void would have discarded rows already. Sealing must treat a `DROP` that any
replica holds as complete.

## Digest

Hashing the export reads everything at each poll. A sum of the hashes of the current rows changes whenever a row is
masked. The export therefore contains every operation, and the digest hashes the version vector and the sum of the
operations' hashes, which is constant per segment and adds up in merges. A poll of 5M loaded rows took 0.04 ms; hashing
500,000 recent wide rows for the first time took 0.2 to 0.4 s. The digest is a function of the stored operations and the
count of current rows: a wrong resolved row would show only in the export.

The export sorts externally. It took 1.4 µs per narrow row and 4.4 µs per wide row.
