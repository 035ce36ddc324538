# Only the first read of a transaction said that it may lack its client's writes

**Found by** an independent, model-run test of the core under faults.

**Symptom.** A client without a token writes at a cut-off node, and begins a transaction at another with an upsert. Its next query misses the write,
and has no notice about the client's writes. The upsert had one.

**Cause.** `fetch_client_token` in `postgres/src/session/cut.rs` adds the notice only while the transaction has no cut. `record_read` repeats the notices of
the read plan in later reads, but not this one.

**Fix.** The first read adds the notice to `cut_notices`. No cost.

**Test.** `test_read_that_misses_a_write_of_its_client_has_a_notice` in `consistency/test_notices.py`.
