# Inserts failed beside a dropped column, or spanned a table swap

**Found by:** an independent, model-run test of the fixes of DDL.

**Symptom.** A second `INSERT` failed with 40001 after another client had dropped an unused column. After `ROLLBACK TO` or `CREATE TEMPORARY
TABLE`, the inserts of one transaction were divided between a table and its replacement.

**Cause.** Any missing column counted as a replacement. Each rollback and each DDL statement forgot all tables that the transaction had
written.

**Fix.** A column counts as replaced if another has its name. The first version required a dropped column, so an independent, model-run test of clients
could divide a transfer between two columns whose names were swapped (`test_writes_do_not_span_a_swap_of_column_names`). A savepoint keeps the list of written tables, and DDL
removes only the table that it changes.

**Tests.** `test_inserts_succeed_beside_the_drop_of_an_unused_column`, `test_inserts_do_not_span_a_swap_after_an_unrelated_statement`.

## Other needless errors

The same test found `40001` for a transaction that read its own insert beside another's `ADD COLUMN`: any bulk insert, and any default that differed from the value
of older rows, counted as a value that the query would hide. Now only a column that the statement has supplied counts. A review of all errors that are
newer than commit 629d09a also removed those of a query or an `UPDATE` beside the drop of a column that the transaction has not written.

Tests: `test_transaction_counts_its_rows_beside_a_new_column`, `test_transaction_updates_and_reads_beside_the_drop_of_an_unused_column`.

## The errors that remain

| error | without it |
| --- | --- |
| `40001`: `UPDATE`, `DELETE` or `ON CONFLICT` of a table that was truncated, swapped or created after the cut | it would change the replaced table, or report a count of rows that it has not read |
| `40001`: writes to both a table and its replacement | half of the transaction would be in the table |
| `40001`: a read after a write to a column from after the cut, or to a replacement | it would omit the transaction's own values |
| `40001`: a read after an insert that lacks a dropped `NOT NULL` column | the row has no value for a column that the cut requires |
| `40001`: a value for a column that the node knows to be dropped | the acknowledged value would be in no row |
| `40001`: the new table of the transaction was dropped or renamed by an equal one | a swap would leave no table |
| `40001`: [two first loads](doubled-reload.md) | totals would double |
| `42P06`: another role has created the schema | the role would become an owner of that schema |
| `25001`: a token, a commit id or a wait after an uncommitted write of the request | the answer would omit that write. No other transaction is involved |

Each `40001` needs DDL that the node has already received, so a repetition succeeds also in a partition.
