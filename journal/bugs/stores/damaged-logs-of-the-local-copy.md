# A damaged log of the local copy hid edits, or kept a store from starting

## Found by

An independent test of stores (by a model).

## Symptom

With a damaged last record of the commit log, queries omitted an acknowledged edit. With an empty storage log, the store took no connection.

## Cause

In the first case the replica had a commit that no cut included, so the edit counted as applied. In the second, the one-node cluster waited for a peer.

## Fix

The start detects both, and removes the local copy. The store takes inserts, and fails queries with `55000` until it has reached a gateway. A recovery counts as failed after 3 s without progress.

## Tests

`stores/test_damaged_local_copy.py`.
