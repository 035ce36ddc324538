# An unrelated table became published through an intermediate name

## Found by

An independent test of stores (by a model).

## Symptom

After `items` was renamed to `staging` and then to `products`, a new table `staging` reached all stores as `local.items`, and the real table left the publication.

## Cause

The redirects of the new release formed a chain, which ended at whichever table took one of its names.

## Fix

A table that takes an intermediate name continues the chain only if it is a copy of the former table or has all its columns. Otherwise the chain skips that name, or ends if the table is dropped.

Following only the table's id was rejected. The rotation of a renamed table consists of the same statements, and its sales would go to the archive. An unrelated table with all the columns still counts as a rotation.

## Tests

`stores/test_reused_table_names.py`.
