# Temporary tables of other clients blocked a store with a refused transaction

## Found by

An independent test of stores (by a model).

## Symptom

Beside ten temporary tables a second, no sale of a backlog with refused transactions arrived.

## Cause

After it had collected the commits of a majority, the gateway failed the batch if its catalog had changed at all.

## Fix

It validates the transactions once more with the new catalog. That has all DDL from before the batch's arrival, so later changes do not matter. The commits are collected once for each batch, and not for each commit.

## Tests

`test_rejection_beside_temporary_tables_delays_no_later_sale`.
