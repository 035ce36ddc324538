# An upsert at a cut-off node replaces an expired row without a conflict (partly fixed)

**Found by** an independent, model-run check of the promises under faults.

**Symptom.** A cut-off node incremented a counter and raised its time with `ON CONFLICT DO UPDATE`, and read 101. The majority expired the row. After the heal the counter was 1, and no conflict was listed.

**Cause.** The upsert follows the expiry, which has erased the row. It then looks like the upsert of a new key.

**Fix.** An upsert [stores whether it has found a row](../writes/unlisted-upsert-values.md). If it has, and the replay finds none, its assignments are a `missing_row`
conflict, and it inserts its row as before. That needs neither the policy nor a raised time. After a deletion, which is an `insert_after_delete`, they are listed
only if their values differ from the inserted ones.

A first fix, commit 2bab5967, stored an upsert that raised its retention time as an `Update` and an `Upsert` without assignments. It missed the nodes that lacked the
policy, and [listed a dropped column twice](../writes/refresh-beside-a-dropped-column.md). Such pairs are no longer written, and stored ones replay as before.

**Cost.** That of the branch.

**Still open.** An upsert that could not read its row is not listed. Once the row is erased, each replica holds the same operations as for the upsert of a new key,
so every rule lists both or neither. The result is that of the upsert just after the expiry.

These options were rejected by reasoning:

| option | why not |
| --- | --- |
| List it while the expired row is still stored | The conflict would depend on which replica has rewritten its segments. |
| List each upsert that an expiry has not seen and that inserts | Each new row of a cut-off store would be a conflict. |
| Start the commit with a copy of the row, as [during an upgrade](../cluster/expiry-during-an-upgrade.md) | Expired values would return. |
| Write only the `Update` | The key would have no row after an acknowledged upsert. |

**Tests.** `storage/test_upserts_beside_expiry.py`. `test_refreshes_of_unreachable_rows_are_listed` is expected to fail.
