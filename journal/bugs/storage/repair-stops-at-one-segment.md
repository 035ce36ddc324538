# One irreparable segment stopped the repair of all others

**Found by** an independent, model-run test of storage, as a lead.

**Symptom.** One value of a table was damaged in all three replicas. Another table of that partition, whose values each had two intact copies, kept failing with `XX001`.

**Cause.** [A repair](replicas-damaged-in-different-pages.md) ended at the first value that no peer supplied, and at any error. Each later one began with the same segment.
A damaged commit index in any segment kept it from starting.

**Fix.** Such a segment is skipped, and the first error is logged after the others are rewritten. Only a failed checkpoint still ends a repair, because the rewritten segments would
stay in memory. The resolved rows of a table with a skipped segment are not replayed: that would remove readable rows which cannot be computed again.

**Cost.** Each attempt reads every irreparable segment up to its damage, not only the first. No format or message has changed.

**Limit.** A segment is replaced as a whole. If one of its values is lost, its other damaged pages stay too.

**Tests.** `test_value_that_no_replica_can_read_does_not_stop_other_repairs`, `repair_continues_after_a_skipped_segment`.
