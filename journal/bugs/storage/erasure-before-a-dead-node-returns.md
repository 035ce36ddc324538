# An erasure missed the writes of a dead node that returned

## Found by

An independent test of the operator's tools (by a model).

## Symptom

A client inserted a row at a cut-off node and deleted it elsewhere with its token. The node was removed as dead, `VACUUM` ran, and the node returned with its log.
The inserted values then stayed in the replicas, and later `VACUUM`s gave no warning. A refilled replica erased them, so its digest differed from the others for good.

## Cause

A replica finished an erasure without the void commits that its deletions had seen, and never evaluated a finished erasure again. A new replica evaluates all.

## Fix

When a replica starts a removal, it records its last sequence of each sealed origin. Once it has a later one, all its erasures are unfinished again, as at a new replica.
The rule of erasure is unchanged. The commits of a sealed origin after the last erasure also make the next `VACUUM` commit a new one, which retires the commit logs that hold the imported values.

## Options that were rejected

- Erasing only the operations in the frontier changes the rule, so replicas of two releases would differ.
- Deriving the sequences from the erasures' frontiers needs no stored field, but repeats all erasures after every seal and every restart.
- Repeating them for each commit that is older than an erasure does so after most heals.

## Cost

A replica with such sequences makes the manifest version 5. The return of a dead node with void commits replays each deleted key once, and a seal can cause one needless erasure.
An erasure that commit 465115b8 has finished has no recorded sequences, so it is repeated only if this build has started another before the node returns.

## Tests

`tests/system/storage/test_erasure_of_returned_writes.py`.
