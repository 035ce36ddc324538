# The order of the keys in `lost_values` depends on the replica

**Found by** an independent, model-run test of storage maintenance, after a lead from another test.

**Symptom.** Each side of a partition adds a column and inserts the same key. After the heal, one replica lists `{"id": 7, "x": 1, "y": null}`,
and another `{"id": 7, "y": null, "x": 1}`. The conflict's id and values are equal.

**Cause.** `build_conflict` in `storage/src/conflicts/search.rs` names the values in the column order of the replica's schema, which is the order in which
the replica has learned of the columns. Only the export sorts them.

**Fix.** `build_conflict` sorts the added columns by their order in the catalog. A first attempt took that order from `find_alterations`, which returns nothing for a table that has only added columns.

**Test.** `test_replicas_list_lost_values_in_one_order` in `storage/test_erasure.py`.
