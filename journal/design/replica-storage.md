# How a replica stores operations

## Problem

A replica must read any cut (I4), be a function of its set of commits (I2) and supply any range of any origin, so it
can discard no operation. Scans must not pay for that history, and almost every key has exactly one insert.

## Options

Only the last one was built; the others were rejected on paper.

| option | why not |
| --- | --- |
| An LSM tree sorted by key, merged on read | Every scan merges. Sorting by key destroys arrival order, which time pruning and cheap merges need |
| Column segments, and the histories of changed keys in memory | Reloading a file gives every key two operations: 75M histories per node at 3e8 rows on 12 nodes |
| A row memtable in front of the segments | A second implementation of lookup, scan and supply, and queries would encode it |
| Commit id, timestamp and dependencies as columns | A block would have to be re-encoded on arrival |
| **Every operation is a segment row, with a separate run-length index of commits** | chosen |

Each `apply_deltas` call builds one small segment per table and partition. Bitmaps mask the rows that are not current.
A row that replay computed goes into a *resolved* segment, and merges move masked operations to *history* segments,
which scans never open. Conflicts are not stored: the keys flagged as conflicting are replayed when someone asks.

## Measurements

`cargo run --release -p rumordb-storage --example measure_storage -- DIRECTORY 12 PHASES`: one node of 12 with three
partitions, one call per 100 ms of simulated time. Measured as thread CPU time, one run each, on a 32-core AMD EPYC
that other builds kept at a load of 20 to 40. Differences below a third are noise.

| phases | `apply_deltas` | maintenance | snapshot, one step behind (median) |
| --- | --- | --- | --- |
| `live:3000`, 15,000 wide rows/s at this node | 5.2 µs per row | 1.0 µs per row | 0.06 ms, at most 24 parts |
| `live:1000` with 300 origins | 6.9 µs per row | 1.2 µs per row | 0.15 ms |
| `bulk:150`, 37.5M narrow rows | 11 ns per row | 150 ns per row | 0.06 ms, at most 32 parts |
| `update:300` after `bulk:10` | 46 µs per update | 1.4 µs per update | 1.7 ms |
| `reload:10` after `bulk:10` | 2.2 µs per row | 190 ns per row | 180 ms (83,000 replayed keys) |

Peak resident memory was 107 MB after 100 s of `live` and 135 MB after 300 s. With random keys and the first merges to
2.5M rows it reached 398 MB, which includes the 256 MB cache. A key lookup took 0.03 to 0.2 ms.

A new zstd context for each page of the commit index was a third of the random tests' profile. Reusing one per thread
took the median snapshot of `live:300` from 0.058, 0.063 and 0.062 ms to 0.038, 0.034 and 0.036 ms (alternating runs);
`apply_deltas` stayed within noise. The table predates this.

## Random keys

Key ranges prune the probes of ascending keys. With random keys each probe decoded an index page of every segment, and
the decoded indexes (12 bytes per row) overflowed the cache. A Bloom filter of 2 bytes per row, built only after a
segment's probes have cost as much as the build, changed `bulk-random:150 live-random:300` as follows. The second build
also skips decoding the key column of a block; that alone is worth about 20 ns per row.

| `apply_deltas` per row | without | with | ascending keys |
| --- | --- | --- | --- |
| blocks | 587 ns | 318 ns | 11 ns |
| wide rows | 21.6 µs | 7.4 µs | 5.6 µs |

The cost still grows with the number of segments, by about 15 ns per key and segment.

## Keys with long histories

Replaying a counter from its first operation at every increment is quadratic. A key with a long history therefore has a
checkpoint in memory, 5 s behind its last operation; an older arrival removes it. With 1,500 upserts/s on about 25 keys,
a call took a median of 19 ms in the first minute (`counter:600`) and 17 ms over five minutes (`counter:3000`): level,
but high, because each call replays the last 5 s. After a restart the first access replays everything.
[Stored summaries](key-summaries.md) have since replaced these checkpoints.

## What the tests found

The model in `tests/storage/model.rs` keeps every writer of a column. The first implementation kept only the last writer
of each origin, reasoning that to have seen it implies having seen the earlier ones. That is false for the commit
itself: its own increment hid an unseen write of an earlier commit of its origin, and its next `SET` lost that write
without a conflict. A column now keeps two writers per origin.

Bugs were planted to see whether the default test run notices:

| planted bug | caught by |
| --- | --- |
| a late operation does not remove the checkpoint | random histories |
| a cut starts from a checkpoint that it does not cover | both random tests |
| a merge ignores the flags that were set while it ran | the test with threads |
| a checkpoint removes the file of a running merge | the test with threads |
| no fsync of the log | five tests |
| no directory sync before the manifest's rename | **not caught** at first: `MemoryFileSystem` never persisted one entry of a directory without the others. See [simulation.md](simulation.md) |
