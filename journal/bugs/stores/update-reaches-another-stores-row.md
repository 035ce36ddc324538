# A store updates another store's row unless the filter is `integer_column = current_store()`

**Found by:** an independent test of access and erasure (by a model).

**Symptom.** Two stores inserted one key across a network partition, and the later one updated it. With a `NUMERIC` store column or an `IN` list, the update changed the other store's row.

**Cause.** The gateway checks the filter on the row that it sees. The replay repeated that check only by comparing one integer column with the store's id.

**Fix.** For any other filter, the commit has the hashes of the values that the checked rows have in the columns which the filter compares with the store. The replay lists an update of a row with other values as `missing_row`.
Gateways write that field once all members have protocol 9.

**Rejected.** Refusing such filters would have broken `zone = get_zone(current_store())` and left the stored ones open. The replay cannot evaluate SQL.

**Cost.** A concurrent change of such a column makes a false conflict. The owners have since [moved to the stamps](update-with-many-owners.md).

**Test.** `test_store_cannot_update_the_row_of_another_store` in `stores/test_filter_enforcement.py`.
