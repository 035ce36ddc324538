# The third attempt of a short task waited 5 s for an idle node

Class stall. In [the fourth run on 300 machines](../../design/where-the-time-goes.md#what-failed-in-the-fourth-run) (by a model), two queries spent 5,005 ms "in messages and queues". Their last task then ran for 3 and 13 ms.

**Cause.** The first hedge of that task presumably went to a standby without partial aggregates. After 1.5 s the task was stalled, and got its third attempt on n60, which had them.
Only the early hedge of a short stage skipped the wait for an idle node. n60 was building the slopes of its own partition, so the attempt waited for all of `MAX_HEDGE_DELAY`.

**Fix.** No hedge of a short stage that uses the coordinator's credit waits for an idle node. That credit already limits such hedges to one for eleven tasks.

**Cost.** If no replica has told the third one of the view, that attempt starts its scan at once, instead of after at most 5 s.

**Tests.** `no_hedge_of_a_short_stage_waits_for_an_idle_node` in the scheduler's tests.
