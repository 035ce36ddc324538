# A notice named a time after the missing write

**Found by.** An independent, model-run test of histories under faults, and one of storage.

**Symptom.** After a restart during a partition, a notice claimed that only the last 15 s were missing. An insert over an older deletion was
therefore not listed as a conflict.

**Cause.** The time came from the start of the latest outage or stall, which a restart or a second outage reset.

**Fix.** Each node has one completeness time, which stands still while any notice names the node. Until the node has reported to this boot,
it is late, and the time is 15 s before its last visible commit.

**Cost.** The time and `replication_lag_seconds` are at least 15 s in the past. After a restart they can be much earlier than the outage,
and 1970 for a peer that has never written.

**Test.** `test_staleness_notice_starts_before_the_missing_write`, and the two cases with a restart in a partition in `storage/test_retention.py`.

**A second cause,** found by `check_history.py --seed 7302`. For a node that had been late since the boot, the time was estimated anew for each query, from the start of its
stall. At the heal the stall ended before its commits were readable, and the time jumped past them. The earliest estimate now stays.
