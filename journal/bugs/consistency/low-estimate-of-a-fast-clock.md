# A deletion loses to its client's insert beside a fast clock

**Found by** one run of the regression tests at 3f315cc9.

**How it shows.** All three cases of `test_deferred_delete_follows_its_insert_beside_a_fast_clock` failed in a row: the row stayed. They ran just after the
wall clock of the test machine had stepped by over a minute, but their logs show no step. The same program then passed 57 of 57 runs of those cases.

**Cause.** Not confirmed. By reading, the estimate of another clock is too low by the delay of its report, and the deletion follows the insert within milliseconds.
One slow report would then order it first. An attempt to show that with delayed packets failed, because `tc` did not accept `netem` on that machine.

**Fix.** Open; none was tried. A margin on each estimate would also raise the timestamps on the other side of the partition.

**Test.** That test is unchanged and has no mark, so it can fail again.

**Later.** [The cluster clock](../../design/cluster-clock.md) replaced the estimates, and closed what is open above.
