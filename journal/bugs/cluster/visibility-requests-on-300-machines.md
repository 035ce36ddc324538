# Waits for visibility occupied the nodes that they waited for

Class stop. It was found during [a load on 300 machines](../../design/where-the-time-goes.md#first-run-the-load-did-not-become-visible), and release 0.2.0 has the same code.

A node that waits for visibility sent its whole frontier to every node that had not answered, twice a second. With lagging replicas that frontier had 14 to 26 kB. The wait of
`CALL rumordb.wait_until_visible()` stayed in the protocol for an hour, also after its statement had been cancelled, and `rumordb load` cancels and repeats it every 20 s.
So each loader added up to 600 messages a second to its node every 20 s, until the protocol's thread did nothing else. One node sent 6.4 GB of control messages in nine minutes, and applied
almost no rows in the last three. Its replicas then lagged, which was what all the waits were waiting for.

Three rules now bound the work:

- A request stays in the protocol for at most 20 s, and only a caller that is still waiting repeats it.
- Only its first round carries the frontier, which gossip spreads anyway.
- The interval between rounds grows with the number of nodes that are asked, from 0.5 to 3 s.

My first guess was the rounds of deferred commits, which also reply with whole frontiers four times a second. They are still quadratic if hundreds of nodes hold deferred commits at once, but the
counters showed only a few busy senders, and not 300 busy receivers. The test is `repeated_visibility_requests_omit_the_frontier`. No test covers the cancellation.
