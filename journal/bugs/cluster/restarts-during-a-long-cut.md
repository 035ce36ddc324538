# Restarts during a long region cut cost quadratic time

**How it shows.** `rumordb-simulator region-cut --nodes 6 --minutes 1440 --rows 144000` restarts two nodes each minute. It had not ended after 40 minutes of CPU time.
A simulated minute took 0.1 s at first, and 1 s at minute 260.

**Cause.** The protocol was at fault, and nothing hung. Each restart closes an origin, which the cut-off region cannot release, because it has one replica of each partition. Each
such origin had its own timers: its mirror asked about it every 1.6 s, and its node verified it every 10 s. Each event passes over all origins, so the work grew with their square.
The simulator made that worse than a real node would, which handles all queued messages in one pass.

**Fix.** The repeated requests fall due at multiples of their period, and those for one node share a message. The run now ends after 25 minutes on a busy machine,
with a less optimized build. Its last minutes take 2 s each, because each pass and each gossip message still has all origins. After the heal, the replicas catch up in 0.5 s
and are equal, and no query fails.

**Test.** That command. It is too long for the test suite.
