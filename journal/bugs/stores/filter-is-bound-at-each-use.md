# A filter changes its meaning with the gateway's functions, columns and time zone

**Found by:** three independent tests (by models), of stores, of a retail chain's daily work, and of access.

**Symptom.** An ordinary role hid a filter's function with one in the schema `rumordb`, and a store then read and deleted another's rows. After `CREATE OR REPLACE FUNCTION`, a local copy mixed the rows of two filters.
A time literal meant UTC, so a store lacked sales and had others rejected. A reused column name changed what the filter read.

**Cause.** The filter was stored as text, and each gateway bound it in an internal session with the default search path and time zone. The hash that starts a reload covered only that text.

**Fix.** A filter [stores its binding](../../design/bound-publications.md). Its description at the stores includes the time zone and the hashes of its functions, so a change reloads the copies.
Each query of the feed checks that it was planned on the definitions of its publication, which closes the 1.5 s between the start of a round and its cut. `ALTER PUBLICATION` keeps the published name of a renamed table,
because a new name rejected the pending sales.

**Cost.** A gateway plans each operand of a filter once for each connection of a store, and again after DDL on its table. `DROP FUNCTION` reads the publications.

**Test.** `stores/test_bound_filters.py`, `test_ordinary_role_cannot_replace_the_function_of_a_filter`, `test_local_copy_follows_replaced_function_of_filter` and `test_filter_literal_has_the_time_zone_of_its_session`.
