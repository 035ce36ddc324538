# Writes by key loaded all their stored rows unreserved

## Symptom

Found by an independent, model-run test of access control and overload. `INSERT ... ON CONFLICT` of 300,000 keys with stored rows
of 2 KB, or a query after an increment of those rows in a transaction, took a node past twice its memory limit.

## Cause

Reads by key were divided by the number of keys, not by bytes, and their rows were not reserved.

## Fix

A replica ends a response at about 4 MiB, and the coordinator asks for the remaining keys again. On arrival, a row loses the texts
that the statement does not use, and the rest is reserved. A statement whose rows still do not fit fails with `53200`.
The keys, assignments and hash tables of `ON CONFLICT`, and the entries of the write index, are reserved too.
A later test showed that a query copies the written rows about six more times, so it first checks for eight times their texts.

## Cost

A replica divides a request into a few reads of growing size. A response may be shorter than its request, which is part of peer
protocol 4.

## Tests

`test_read_of_written_keys_stays_within_memory_limit`, `test_writes_by_key_do_not_hold_unused_columns`.
