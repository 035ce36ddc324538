# The time in a notice is too late at a node with a fast clock

Found by an independent, model-run test of replication and storage.

**How it shows.** A cut-off node's clock is 60 s ahead. Its notice says that writes may be missing since a time that is 45 s after a missing write,
by the clocks of the writer and the client. This breaks `StalenessNotices`, unless the time is defined by the reading node's clock.

**Cause**, by reading. `Completeness::advance_times` takes the time of each node from the reader's own wall clock.

**Open.** Test: `test_notice_time_precedes_a_missing_write_at_a_fast_clock` in `test_upserts_and_clocks.py`.
