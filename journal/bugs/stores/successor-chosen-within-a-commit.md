# An intermediate state of a commit chose the successor of a published table

**Found by** an independent test of stores (by a model). Release 465115b8 has neither case.

**Symptom.** A migration renamed a renamed published table again, created a table with only the key under the vacated name, and added other columns. The new table took over, and sales were rejected with `42501`.
A swap of two other tables that used the vacated published name within its transaction made all stores read one of them, also if it had preceded the upgrade.

**Cause.** The replay updated the former names after each entry, and kept a successor without comparing the columns again.

**Fix.** The replay records the name that each changed table had before the commit, and derives the former names once from the state after it. The code that undid a successor is gone.

**Tests.** `test_successor_is_chosen_by_its_committed_columns` and `test_upgrade_publishes_no_table_that_had_the_name_within_a_swap` in `stores/test_successor_tables.py`.
