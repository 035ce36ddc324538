# The time in a notice is too late at a node with a fast clock

Found by an independent, model-run test of replication and storage.

**How it shows.** A cut-off node's clock is 60 s ahead. Its notice says that writes may be missing since a time that is 45 s after a missing write,
by the clocks of the writer and the client. This breaks `StalenessNotices`, unless the time is defined by the reading node's clock.

**Cause.** `Completeness::advance_times` took the time of each node from the reader's own wall clock.

**Fix.** It takes the reader's clock or [the estimate of the writer's](deferred-write-beside-third-clock.md), whichever is behind. A time that a restarted node derives from
timestamps is lowered by the lead of the fastest clock.

**Cost.** A writer's slow clock, or a delayed report, makes the time earlier than necessary.

**Test.** `test_notice_time_precedes_a_missing_write_at_a_fast_clock` in `consistency/test_notices.py`.
