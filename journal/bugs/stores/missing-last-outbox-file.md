# The sales in a deleted last outbox file were lost without a rejection

**Found by** a test of [an earlier fix](lost-end-of-the-outbox.md) (by a model).

**Symptom.** No rejection named the sales of a deleted last file. For a zeroed or truncated one, it omitted those that the local copy had not applied.

**Cause.** Only `local_copy.applied` knew of entries outside their file. It lags behind the acknowledgements, and counted only if a file had its boot, because it survives the replacement of the outbox.

**Fix.** Each group of appends writes its boot and last sequence to `outbox/last_entry`, after the fsync and before the acknowledgement. A start that finds fewer entries
creates an empty file for that boot if there is none, and the cluster rejects the lost entries with `XX001` unless it has them.

**Cost.** One write of 20 bytes and a second fsync for each group. The first version omitted that fsync, so a power loss that also damaged the last file left the entries since the kernel's last writeback unreported. It cannot run beside the first, or a crash would report transactions that were never acknowledged.

**Limits.** The sales themselves cannot be recovered, because an offline store has one copy.

**Tests.** `stores/test_zeroed_outbox_file.py`, `entries_that_are_lost_with_the_power_are_damaged_entries` and `missing_last_file_yields_a_damaged_entry_at_each_later_start`.
