# An upsert at a cut-off node replaces an expired row without a conflict (partly fixed)

**Found by** an independent, model-run check of the promises under faults.

**Symptom.** A cut-off node incremented a counter and raised its time with `ON CONFLICT DO UPDATE`, and read 101. The majority expired the row. After the heal the counter was 1, and no conflict was listed.

**Cause.** The upsert follows the expiry, which has erased the row. It then looks like the upsert of a new key.

**Fix.** An upsert that has read its row and raises its retention time writes an `Update` with all its assignments, and then an `Upsert` without any.
With a row, the first applies and the second does nothing. After a concurrent expiry, the first is a `missing_row` conflict and the second inserts the row.
The rows are as before, and neither a format nor the replay changes. A resend does not raise the time, so it is still one upsert.

**Cost.** One more stored operation for each such row, which also counts towards the transaction's size. Beside a `DELETE` or `TRUNCATE` the statement can have two conflicts.
A late update of that key needs a replay also before the table's first expiry. None of this was measured.

**Still open.** A node that cannot read the row, or lacks the policy, writes a single upsert as before.

These options were rejected by reasoning:

| option | why not |
| --- | --- |
| List it while the expired row is still stored | The conflict would depend on which replica has rewritten its segments. |
| List each upsert that an expiry has not seen and that inserts, or split each that could not read | Each new row of a cut-off store would be a conflict. |
| Start the commit with a copy of the row, as [during an upgrade](bug-expiry-during-an-upgrade.md) | Expired values would return. |
| Write only the `Update` | The key would have no row after an acknowledged upsert. |
| Split the upserts of tables without a policy too | Every counter would store twice the operations, and its increments would no longer commute in the summaries. |

A new kind of operation for an upsert that has read its row was not built. It would cover the unknown policy and [`TRUNCATE`](bug-upsert-beside-truncate.md) too, but changes the format.

**Tests.** `test_upserts_beside_expiry.py`. The cases `unknown_policy` and `test_refreshes_of_unreachable_rows_are_listed` are expected to fail.
