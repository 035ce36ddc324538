# A read at an old cut held all changed rows in memory

**Found by:** an independent test (by a model).

**Symptom.** `rumordb.changes` over 600,000 updated rows of 650 bytes, or a transaction that reads 1.5 million of them a minute after their update, took a node of 256 MiB past its limit.

**Cause.** Without a version of the table near its cut, a snapshot replays each changed key. It collected all those keys in one set, and kept the resulting rows in segments in memory.
`rumordb.changes` also kept a hash of each removed row.

**Fix.** A snapshot replays its keys in rounds of 4 MiB, and removes the other operations of a replayed key from the bitmaps of later rounds. Beyond 1/64 of the memory limit, its
segments go to a cache file, which is encrypted and has no name, so an erasure need not find it. `rumordb.changes` compares the hashes in passes that each take at most 1/16 of the limit.

**Cost.** Such a read writes its rows to the disk once. Each further pass of `rumordb.changes` reads the changed rows again; a node of 4,096 MiB needs one for each 5.6 million rows of a partition.
If the disk lacks space for caches, a snapshot with over 1/16 of the limit fails with `53200`, also if the node has that much free memory. The limits apply to each snapshot, and nothing is reserved in the pool.

**Tests.** `limits/test_earlier_cuts.py`. The random histories of the storage crate spill too, whenever their caches are small.
