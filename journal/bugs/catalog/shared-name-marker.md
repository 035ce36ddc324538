# A late row is lost if one commit has renamed two tables

**Found by** an independent, model-run test of recent fixes.

**How it shows.** One commit swaps `orders` and `lines`. An open transaction that has read a table has written `orders` before it, and writes `old_lines` after it. A `DROP` after the copy of `old_orders` removes the late row without a conflict. Before 7cc6a1ae it was listed.

**Cause.** `build_name_marker` derives the origin of a marker from the rename's commit only, so both tables share it. `advance_origin` keeps the higher sequence, `UsedName::New`.

**Fix.** The origin also derives from the id of the rename. No cost, and no release has stored the earlier markers.

**Test.** `test_late_row_is_listed_if_its_transaction_writes_another_swapped_table`.
