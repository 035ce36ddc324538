# VACUUM does not return after many dropped tables

**Found by** an independent, model-run test of clients.

**Symptom.** After 1,500 tables were filled, partly deleted and dropped, `VACUUM` ran for over 100 s, with the maintenance thread at 100%. After 30 tables it takes 3 s.

**Cause.** Each step of maintenance visited all tables of all replicas several times, and then rewrote one segment. Two thirds of the time went to the grouping of
segments in `MergePolicy::has_backlog`.

**Fix.** A step performs a batch of up to 256 small rewrites or merges, with about 1 MiB of input. `has_backlog` skips tables that are too small for a backlog, and
`discard_dropped_tables` builds the confirmed catalog once for each replica.

**Cost.** A checkpoint may wait for one batch. A step still visits each table that was ever dropped.

**Test.** `test_vacuum_returns_after_many_dropped_tables` in `storage/test_vacuum.py`.
