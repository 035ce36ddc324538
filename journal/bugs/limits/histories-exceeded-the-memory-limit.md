# The histories of wide dimension rows took nodes past their memory limit

An independent test of [the fix for histories after a heal](histories-lost-after-a-heal.md) (by a model) found this regression. With 21 nodes of 256 MiB and 2,000 items of 2 KB that had each changed 12 times,
a join in an old transaction or after a heal took nodes to 400 to 550 MiB.

**Cause.** A response was limited in keys and operations, but not in bytes. The limit of 8 MiB applied only after each node had received all 53 MB.

**Fix.** An owner omits a table whose histories exceed its partition's share of those 8 MiB, which is at least 1 MiB, and each merge omits one above the whole. The query then reads the rows at its cut from the owners.

**What remains.** An owner still reads one partition's versions before it measures them, and a relay holds its parts before it merges them.

**Test.** `limits/test_dimension_history_memory.py`, which covers the old transaction. The heal was not repeated.
