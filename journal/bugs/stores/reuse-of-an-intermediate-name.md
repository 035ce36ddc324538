# An unrelated table became published through an intermediate name

## Found by

An independent test of stores (by a model).

## Symptom

After `items` was renamed to `staging` and then to `products`, a new table `staging` reached all stores as `local.items`, and the real table left the publication.

## Cause

The redirects of the new release formed a chain, which ended at whichever table took one of its names.

## First fix, which was replaced

A table that took an intermediate name continued the chain only if it was a copy of the former table, had all its columns, or got its name back. A second independent test showed that an unrelated
table with all the columns still took over: stores read it, and their sales were rejected once it was dropped. The catalog's history is replayed, so an upgrade applied this to earlier DDL too.

## Fix

There are no chains. A vacated name maps to the privilege id of the renamed table. The mapping moves to another table only if one commit passes the renamed table's name to it. [The design](../../design/bound-publications.md) has the options.

**Cost.** A rotation of a renamed table in separate commits leaves the publication on the archive, as in 465115b8, until `ALTER PUBLICATION`. The stores' writes to it are late for the rename, so its removal lists them as conflicts.

## A later fix

A table kept the columns of only its last takeover, so a rename to a dropped table's name sent a pending value to a newer column of that name. It now keeps them for each name that it has taken,
and for the former names of the table that it has replaced. A pending write uses those of the published name. Keeping only the first takeover was rejected on paper, because a table can pass through a reused temporary name before its swap.

## Tests

`stores/test_reused_table_names.py`, `stores/test_temporary_table_names.py` and `test_sale_reaches_its_column_after_a_rename_to_a_reused_name`.
