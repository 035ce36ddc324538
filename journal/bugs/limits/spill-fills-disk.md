# A spilling query made a node refuse writes

## Symptom

Found by an independent, model-run test of access control and overload. On a disk of 300 MiB, inserts failed with `53100` while a
large `SELECT DISTINCT` filled it with temporary files.

## Cause

Only commits checked the reserve of the disk.

## Fix

The files of exchanges and of DataFusion's operators check the free space, and fail with `53100` at twice the reserve.

## Cost

A query has up to 512 MiB less for its files. Each 64 KiB or chunk that it spills costs one `statvfs`.

## Tests

`test_spilling_query_does_not_fail_writes`.
