# A reload that truncates its new table commits no rows

**Found by** an independent, model-run test of clients, which compared random transactions with PostgreSQL.

**How it shows.** One transaction runs `DROP TABLE`, `CREATE TABLE` without a key, `TRUNCATE` and `INSERT`. It reads its rows, but after the commit the table is empty, and they are `dropped_table` conflicts. The same happens with a random key, if the connection has dropped the table in an earlier commit, and if a new staging table is renamed to the dropped name. It needs no fault and no second connection.

**Cause.** With `starts_reload`, `Catalog::finish_transaction` appends a `ReplaceGeneration` of the table's first generation, although the transaction's `TRUNCATE` has ended that one. The appended entry gets the later timestamp, so its empty generation beats the one that has the rows.

**Fix.** No entry is appended for a table that the transaction has truncated: its generation already has a nonce. The bug was not in 629d09a.

**Cost.** None.

**Test.** `test_reload_keeps_the_rows_after_a_truncate_of_its_new_table`.
