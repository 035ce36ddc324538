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

A second independent test showed that a reverted swap failed this rule, because the original lacks a column of its successor. A table that gets its name back now continues the chain.

## Open

That test also showed the effects of an unrelated table with all the columns: the sales are rejected once it is dropped, and stores read it meanwhile. The catalog's history is replayed, so an upgrade applies this to earlier DDL too.
Returning to the former table at a `DROP` was rejected on paper, because a drop and a creation would then send sales to an archive. A fix needs the rename of a published table to update the publication's entry, which was not built.

A table keeps the columns of only its last takeover, so a rename to a dropped table's name can send a pending value to a newer column of that name. No fix was tried.

## Tests

`stores/test_reused_table_names.py`, and `stores/test_temporary_table_names.py` with the expected failures.
