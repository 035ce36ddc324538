# A setup script discards the concurrent rows of a table with `DEFAULT now()` in its key

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** Across a partition, one side dropped and created such a table. The other ran `CREATE TABLE IF NOT EXISTS` and inserted a row, which became a `dropped_table` conflict. It stayed in the table before 20d54c75.

**Cause.** Such a key [counts as a generated one](doubled-load-with-time-keys.md), so `finish_transaction` starts a reload.

**Fix.** None was tried. Without the reload, two runs would add up without a conflict, whereas these rows are listed.

Each side chooses the generation of its rows before it knows of the other. Two reloads must choose different ones, so `IF NOT EXISTS` cannot share that of both, and a table reads only one.
A reload that has no rows could yield, but the catalog does not know which generations have rows.

**Test.** `test_setup_script_keeps_the_concurrent_rows_of_a_table_with_a_time_key` in `catalog/test_concurrent_creations.py`.

The same holds for a table without a key (`test_setup_script_keeps_the_rows_of_a_concurrent_if_not_exists`). Starting the generation only at the script's first write would keep these rows,
but would then remove those that other connections write before it, without any fault. A complete fix needs a table that reads [two generations](staged-first-load-replaces-rows.md).
The present result equals the serial order in which the `DROP` comes last, and lists the rows.
