# A pool's first insert after an isolation took 1.47 s

## Found by

An independent, model-run test of histories under faults.

## Symptom

The promise is under 1 s. It held for a client with a token, but not for one that also used another node.

## Cause

The search for a mirror began only after the wait for the client's other nodes.

## Fix

The search starts once that wait has taken 150 ms.

## Cost

A few probes after a late reply.

## Tests

`test_first_insert_after_an_isolation_takes_under_one_second`.
