# A write from a row that was selected before a reload had no conflict

**Found by:** an independent, model-run test of clients.

**Symptom.** `SELECT` 10; another client truncates or swaps the table and loads 3; `UPDATE ... = 9`. The 3 was in no conflict.

**Cause.** A connection remembers its queries by table id, which `TRUNCATE` and a swap change.

**Fix.** It also remembers which table each name stood for.

The commit [compares the selected values in the replaced table](grouped-and-uncertain-scans.md) with the current ones, so a reload with equal values is no conflict (`test_swap_with_equal_values.py`).

**Test.** `test_write_of_a_row_that_was_selected_before_a_reload`.
