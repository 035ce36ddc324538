# Inserts failed beside a dropped column, or spanned a table swap

**Found by:** an independent, model-run test of the fixes of DDL.

**Symptom.** A second `INSERT` failed with 40001 after another client had dropped an unused column. After `ROLLBACK TO` or `CREATE TEMPORARY
TABLE`, the inserts of one transaction were divided between a table and its replacement.

**Cause.** Any missing column counted as a replacement. Each rollback and each DDL statement forgot all tables that the transaction had
written.

**Fix.** A dropped column counts only if another has appeared or changed its name. A savepoint keeps the list of written tables, and DDL
removes only the table that it changes.

**Tests.** `test_inserts_succeed_beside_the_drop_of_an_unused_column`, `test_inserts_do_not_span_a_swap_after_an_unrelated_statement`.
