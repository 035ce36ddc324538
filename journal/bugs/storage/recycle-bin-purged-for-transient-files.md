# The recycle bin lost a table while logs awaited their removal

## Symptom

`test_short_disk_space_purges_the_oldest_tables` failed on a busy machine. It truncates a table of 12 MiB and then one of two rows on a disk of 64 MiB, and
expects that only the first is purged.

## Cause

For about 2 s, new rows are on the disk up to four times: in the commit log, in the replica's log, in their first segments and in the output of a merge. The choice
of the tables to purge counted only one copy as about to be free. Samples of the test's disk showed a margin of as little as 2 MiB. With 8 MiB less space, the small table
was purged too in 5 of 96 runs, although one of them showed 41 MiB free 2 s later. The failure of the unchanged test did not reproduce in 36 runs, so this cause is inferred.

## Fix

While space is not ample, all bytes of the storage directory beyond the segments that stay count as free. Then none of 96 runs failed. The commit log is not counted.

## Test

The same test, with the further case of another file of 8 MiB.
