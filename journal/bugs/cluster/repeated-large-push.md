# A large push over a slow link was repeated until memory ran out

**Found by.** An independent, model-run test of slow links.

**Symptom.** One commit of 30 MB on an uplink of 10 Mbit/s took a node of 256 MiB to 519 MiB.

**Cause.** By reading, each timeout built and sent another copy while the earlier ones were still on their way.

**Fix.** A push does not time out while its receiver fetches it. A large reply to a demand or a pull is dropped while an earlier one is on
its way.

**Cost.** Pushes on the live lane, of up to 8 MiB, and copies for mirrors keep their fixed timeouts.

**Test.** `test_push_over_a_slow_link_stays_within_the_memory_limit`.
