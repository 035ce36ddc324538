# One broken link allowed `--dead` and blocked a drain

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** `--dead` removed a node that served clients and reached all but one member. A drain stayed in `dropping`.

**Cause.** The check used the state of the local link, and a handover used only the direct link.

**Fix.** `--dead` waits until no heartbeat of the node arrives through any member, and is otherwise refused. A handover uses proxies.

**Cost.** `--dead` right after a crash takes up to 4 s longer, and that refusal takes 7 s.

**Test.** `test_dead_removal_is_refused_behind_one_broken_link`, `test_drain_ends_behind_one_broken_link`.
