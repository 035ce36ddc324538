# Commits waited for over 30 s behind a slow uplink

**Found by** an independent, model-run test of the core, which limited the uplink of one of three nodes.

**Symptom.** After a burst of 24 to 40 commits of 600 kB on an uplink of 2 to 4 Mbit/s, an `INSERT` of one row took 48 to 83 s. One such run took 16 s.
The same node answers at once if its link is cut. No write was lost.

**Cause**, from reading. Batches are acknowledged in order. `Mirrors::advance_wait` counts `CONNECTED_TIMEOUT` from the time at which a batch becomes the oldest,
and `complete_batch` starts a new wait for the next one. So a commit can wait almost 10 s for each earlier batch.

**Fix.** In the live lane, the 10 s also count from the time at which a batch was sent. If the oldest batch has been over that limit for 0.7 s, the node isolates
itself and acknowledges all waiting batches. The 0.7 s let a process that was paused read its pending replies first.

**Cost.** Behind such an uplink, more commits are acknowledged with one copy. A commit that finds 16 unacknowledged batches first waits for those, so for up to twice
that time. The bulk lane keeps its timeout for each batch.

**Test.** `test_small_insert_is_answered_behind_batches_on_an_uplink`.
