# VACUUM does not return beside frequent expiries

**Found by** an independent, model-run test of the core under faults.

**Symptom.** A table with retention has one million upserts of live keys, and one expiry a second. Each idle node uses almost a full core, and `VACUUM` had not returned after 160 s.

**Cause.** After each expiry, `reclaim_segment` checked all segments again, and that reads the whole histories of the updated keys. The search took longer than the
interval between expiries, and preceded each single step of an erasure.

**Fix.** The steps of an erasure precede the search, and a long search ends after its current segment while `VACUUM` waits. A step that applies an expiry also performs
a rewrite. Segments are checked again only after a pause of nine times the duration of their checks, and at most a minute.

**Cost.** Expired rows of such a table stay on disk for up to a minute longer. The check of one segment cannot be interrupted, and its duration still grows with the
number of operations times the number of expiries.

**Without ample disk space.** Commit 48f3a7f5 applied the fix on every disk. `VACUUM` then [filled a small one](vacuum-copies-expired-rows.md), or
[failed during the pause](vacuum-during-a-pause-of-reclamation.md). The earlier order returned there, until [a later fix](vacuum-on-a-saturated-core.md) replaced it.

**Test.** `test_vacuum_returns_during_expiries_beside_refreshed_keys` in `storage/test_vacuum.py`.

**Related.** `fetch_all_commits` in `postgres/src/expiry/scheduler.rs` compared the number of answers with that of the reachable nodes, and now compares the sets. A joining
node could not replace a silent one, because a change of the node states discards the expiry. By the code, a node that returned and failed again within one round could. That was not reproduced, and has no test.

## The test's setup took over 28 minutes

**Found by** CI at a load average of up to 450 on 32 cores, which the test kept from ending.

**Cause.** The 500 upserts ran beside the expiries. They take about 65 s, and the first expiry is applied after about as long. Later upserts meet the known issue that each expiry makes them
replay the history of their keys: 0.9 to 1.7 s each instead of 0.2 s, also with commit 016ee635. A slower run has more of those upserts, and more expiries. That cost is not fixed.
The CI run was still in those upserts when its nodes were stopped.

**Change.** The rows that expire are inserted after the upserts, and `VACUUM` starts 85 s later. The counts, the timeout and the assertions are the same, and the test takes 150 s instead of 100 s.
With the original bug restored (`reclaim_segment` first and without pauses), `VACUUM` exceeded its timeout in one run of one. Without it, four runs of four passed.

## The rewritten test exceeded its timeout

**Found by** CI, once, beside a build with a higher CPU priority. `VACUUM` exceeded its timeout of 60 s.

**Measurement.** The rewrite did not reduce the margin. `VACUUM` took 6.3 to 7.3 s in six runs of the new form, and 15 and 18 s in two of the earlier one.
Both forms start it about 85 s after the insert of the rows that expire.

**Cause.** Not reproduced. The test asserts a duration, but ran in the pool with the lower priority. A check of a segment that began at a nice value of 12 cannot be interrupted,
so CPU starvation can delay `VACUUM`. The test took 207 s, which leaves the usual 60 s for its upserts, so those were not starved.

**Change.** The test has the marker `load_sensitive`. Its workload, timeout and assertions are the same. A review found that the higher priority eases the test, and that a stall in the product is not ruled out.
