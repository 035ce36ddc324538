# A deferred commit delayed `VACUUM` and the expiry of other tables

**Found by.** An independent, model-run test of deferred commits.

**Symptom.** During a region cut, `VACUUM` took 17 s beside a deferred write. If that write was to a table with retention, no table expired until the heal.

**Cause.** `VACUUM` waited for a log file that the deferred commit keeps. One expiry commit serves all tables, and waited for the commits of all.

**Fix.** A node with deferred commits reports that its log waits for the heal, and `VACUUM` returns its warning at once. Each node names the tables of its deferred commits, and the expiry omits only those.

**Cost.** The written table still expires only after the heal, because the write may keep a row alive. Two replies change in peer protocol 5.

**Tests.** `test_vacuum_returns_beside_a_deferred_write_of_another_client`, `test_deferred_write_delays_only_the_expiry_of_its_table`.
