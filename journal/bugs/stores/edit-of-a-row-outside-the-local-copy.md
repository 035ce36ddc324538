# A store overwrote a row outside its time filter without a conflict

## Found by

An independent test of stores (by a model).

## Symptom

A till found no row, and upserted its key. The cluster had a row of 30 days, which the filter had kept from the store, and its values were in no table and no conflict.

## Cause

The commit had the store's cut as its read cut, and so counted as having seen all rows of that cut.

## Fix

At the commit, the store looks up each edited key in the transaction's snapshot. If the cut of the local copy has no row there, the edit names a pending overwrite of all its columns from the first pending
entry on. The replay already judges such an edit as having seen only the store's own pending writes, so no rule and no format changes.

Two other designs fail. The gateway could mark the upserts that found no row, but not a later `UPDATE` or `DELETE` of that row. The store could record each pending insert as an overwrite, but that
takes about 25 bytes of memory for each row of its backlog.

## Cost

One more lookup of each edited key at the store. A store of the previous release keeps the bug.

## Tests

`test_upsert_lists_value_outside_the_time_filter`, `test_edit_of_own_insert_lists_row_outside_the_time_filter`.
