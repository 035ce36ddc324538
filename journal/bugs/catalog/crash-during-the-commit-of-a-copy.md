# A copy that commits just before a crash removes the writes of the outage

**Found by.** An independent test of table copies (by a model).

**Symptom.** The node of a copy crashed after the commit was in its log, and before another node had it. The inserts of the outage became `dropped_table` conflicts at its restart.

**Cause.** The other nodes end the fence when its holder is down, and the restarted node replicates its log.

**Not fixed.** To the other nodes this is a network partition, after which the copy may have been acknowledged, so they can neither refuse writes nor void the copy. The restarted node could void a copy that it has never acknowledged, but its log does not record that.

**Test.** `tests/system/catalog/test_crash_during_copy.py`, an expected failure.
