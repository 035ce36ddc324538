# `OVERLAPS` was false for an open period that starts later

## Symptom

Found by an independent, model-run comparison of query results with PostgreSQL 15. PostgreSQL returns NULL, which changes the rows
under `NOT`.

## Cause

The binder compared only the known bound of the later period. Its unknown bound may be its start.

## Fix

The result is false only if all four bounds are known.

## Cost

None.

## Tests

`test_overlaps_is_unknown_for_null_bound`.
