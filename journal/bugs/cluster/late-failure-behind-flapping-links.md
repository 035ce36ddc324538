# A query fails late behind flapping links

**Found by** `check_history.py`, seed 94001, in a model-run test on an overloaded machine.

**How it shows.** All links of one node dropped packets for 3 s and passed them for 0.1 s, in turn. Three of its queries failed with `58R01` after 18 to 20 s.

**Cause.** Not confirmed. By reading, each answer to a probe restarts the timeout of its node in `scheduler/liveness.rs`.

**Fix.** Open; none was tried.

**Test.** None. In one directed run with those periods and eight connections, every query ended within 7 s.

The same run showed a fault of the checker: it restarted a killed node before that had released its directory. It now waits for the exit of the process.
