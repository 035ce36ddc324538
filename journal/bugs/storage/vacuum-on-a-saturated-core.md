# VACUUM returned with a warning on a saturated core

**Found by** CI, in `test_vacuum_frees_expired_rows_beside_refreshed_keys[200]`. It repeats if the node shares one core with a busy loop.

**Symptom.** On a disk without ample space, `VACUUM` warned after 30 s that the node keeps the deleted values. With a free core it took 11.5 s.

**Cause.** Three things added up. The figures are from one run each, on a shared machine.

1. Without ample space, the search for expired rows [preceded each step of the erasure](vacuum-copies-expired-rows.md), for all tables, and started again after each expiry. It took 99.8% of the CPU time
   during the `VACUUM`, in the histories of a table that has no deletion.
2. Maintenance runs at a nice value of 12, so one busy loop leaves it 6% of the core. `VACUUM` waited for that thread.
3. Only replays and rewrites counted as progress, so the timeout measured the speed of the machine.

**Fix.**

1. Erasures are always first. Without ample space, a rewrite omits the expired rows of its own segment, which was the purpose of the other order. The search is suspended between two batches of keys
   while a `VACUUM` waits, unless the erasure has failed. It now pauses between its passes on every disk.
2. While a `VACUUM` waits, maintenance runs on the thread with normal priority.
3. A step of maintenance counts as progress while it runs, unless the disk hangs or merges have a backlog. This covers a step that began at the low priority.
4. The [shared deadline](vacuum-timeouts-add-up.md) starts again after the commit of the erasure if all nodes are up. At a load average of 70 on 32 cores,
   `test_vacuum_returns_during_expiries_beside_refreshed_keys` had once warned about earlier transactions, of which there were none. By its duration, the preparation had used up that deadline.

**Rejected.** A longer timeout only moves the limit. Counting the checks of the search as progress would let `VACUUM` wait for ever, because expiries never end.
Checking a sample of each segment's keys would make the search cheaper, but not with a few hot keys.

**Cost.** A `VACUUM` competes with queries for one core. On a nearly full disk, expired rows can stay up to a minute longer if the search is slow.
The search still reads the history of a key once for each segment that has it.

**Tests.** `test_vacuum_finishes_beside_refreshed_keys_on_a_shared_core` and `search_for_expired_rows_is_suspended_only_while_an_erasure_is_awaited`.
