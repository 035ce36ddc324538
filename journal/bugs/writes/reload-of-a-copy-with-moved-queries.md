# A lost update was not listed after a copy, an increment and a reload

**Found by** an independent run of `test_random_lost_updates.py` with new seeds, such as 31415015 (by a model).

**Symptom.** A connection selected a value, another copied the table, and the first incremented the value. The other then reloaded the table, and the first overwrote the reloaded value without a conflict.

**Cause.** The increment moved the query to the copy. After the reload, `read_selected_rows` read the selected row from that copy, at a cut that precedes it.

**Fix.** It reads the row from the source of the copy. A source that is purged or has other keys is handled as before, and has no test.

**Cost.** None. No format changes.

**Test.** `writes/test_reload_after_a_copy.py`
