# Behind a pool, an earlier `DROP TABLE` made an append replace the table

**Found by.** An independent test of connectors (by a model).

**Symptom.** After a job had dropped a table through PgBouncer, another client's `CREATE TABLE IF NOT EXISTS` and `COPY` turned 300 of 301 acknowledged rows into conflicts.

**Cause.** A connection remembered its dropped names without a limit, and took each later creation and fill for a reload.

**Fix.** The drop of an earlier transaction matters only where two runs of a script would add up: for a table with a generated key that is created without `IF NOT EXISTS`. It is forgotten once anyone has used the name, and never replaces a table that the node has and that is no reload.

**What remains.** `DROP TABLE IF EXISTS` of an absent table commits nothing, so only the connection knows that its `CREATE TABLE` starts a reload. Two such scripts must count once, and two first runs without the drop must keep the rows of both, because two intended appends send the same bytes. So the memory cannot be removed without doubling reloads, and a reload still lists the rows of a `CREATE TABLE IF NOT EXISTS` that its node has not received. The order in which the script's drop follows that insert explains the result.

**An attempt.** A build in which such a `CREATE TABLE` keeps the shared generation passed both `test_setup_script_keeps_*` tests of `catalog/test_concurrent_creations.py`, which are expected failures.
It doubled the rows in `test_reload_script_across_a_partition_counts_once`, `test_reload_script_on_both_sides_of_a_partition_counts_once` and `test_simultaneous_reloads_leave_the_rows_of_one`.
The script's node must choose its generation before it can know whether the other side runs the same script or appends. Either choice is wrong in one case, unless a table [reads two generations](staged-first-load-replaces-rows.md).
Listed rows were preferred to a doubled total.

**Test.** `test_appends_behind_pgbouncer_survive_an_earlier_drop` in `tests/system/tools/test_shared_connections.py`.
