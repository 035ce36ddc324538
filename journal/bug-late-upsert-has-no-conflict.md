# An upsert at a cut-off node replaces an expired row without a conflict (not fixed)

**Found by** an independent, model-run check of the promises under faults.

**Symptom.** A cut-off node incremented a counter and raised its time with `ON CONFLICT DO UPDATE`, and read 101. The majority expired the row. After the heal the counter was 1, and no conflict was listed.

**Cause.** The upsert follows the expiry, which has erased the row. It then looks like the upsert of a new key.

No fix was built. These were considered:

| option | why not |
| --- | --- |
| List it while the expired row is still stored | The conflict would depend on which replica has rewritten its segments. |
| List each upsert that an expiry has not seen and that inserts | Each new row of a cut-off store would be a conflict. |
| Start the commit with a copy of the row, as [during an upgrade](bug-expiry-during-an-upgrade.md) | This is the most promising. But a node does not know at once that it is cut off, so each upsert of a table with retention would need a lookup and a copy. Expired values would also return. |
| Precede an upsert that has read its row with an `Update` of the time alone | That lists `missing_row` without a new format. It would also split other conflicts in two, and is untested. |

**Test.** `test_upserts_beside_expiry.py`, of which the upsert is expected to fail.
