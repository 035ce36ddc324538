# A write from a row that was selected before a reload had no conflict

**Found by:** an independent, model-run test of clients.

**Symptom.** `SELECT` 10; another client truncates or swaps the table and loads 3; `UPDATE ... = 9`. The 3 was in no conflict.

**Cause.** A connection remembers its queries by table id, which `TRUNCATE` and a swap change.

**Fix.** It also remembers which table each name stood for.

A commit that first compares the selected values, such as a deletion, [reads them from the replaced table](grouped-and-uncertain-scans.md).

**Test.** `test_write_of_a_row_that_was_selected_before_a_reload`.
