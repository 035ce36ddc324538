# A string in a list of timestamps matches a `DATE` key without its time

**Found by** an independent, model-run test of clients.

**How it shows.** `DELETE FROM days WHERE day IN ('2026-01-01 10:00', timestamp '2020-01-01')` deletes the row of 2026-01-01 if `day` is the primary key. PostgreSQL deletes none, and neither does a table without that key.

**Cause.** `Matcher::match_rows` converts each string to the type of the column. In PostgreSQL it has the common type of the list.

**Fix.** The strings of such a list are cast to its widest time type first. A query would not run at a cut-off node. An undeclared parameter still has the type of the column.

**Cost.** The operands of a time key are evaluated twice.

**Test.** `test_string_in_a_list_of_timestamps_keeps_its_time`.
