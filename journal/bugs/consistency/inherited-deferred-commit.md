# Other sessions inherited a deferred commit

**Found by** `rumordb-checker run --seed 701003 --faults saturated-link --rows-per-second 4000`, with 63 violations of `WriteOrder` and 12 of `QueryAvailability` in 142 s.

**How it showed.** Behind a saturated link, a session saw another client's deferred write without that client's earlier write on the other side. Its own writes stayed invisible until the link recovered, and its DDL failed with `58R01`, although it had a token.

**Cause.** The first deferred commit of an origin that was not stable stood for all later ones as a slow dependency. In a network partition none of them is published. Behind a slow link, the first is published and enters every token
long before it is stable. The origin then admitted any session, whose next token held the later, unpublished deferred commits.

**Fix.** The slow dependency of a vector is the last deferred commit in it. `origins.rs` keeps the runs of deferred sequences for that.

**Test.** `a_session_that_has_read_one_deferred_commit_does_not_inherit_the_next` in the simulator's `origins.rs`.
