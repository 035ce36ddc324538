# The timeouts of a `VACUUM` add up to over 30 s

**Found by** `check_history.py --seed 93102 --duration 120 --nodes 6`, once. A second run of that seed passed, with 24 s.

**Symptom.** A `VACUUM` during a partition took 33.5 s. A response is due within 30 s.

**Cause.** It waits up to 13 s each for the acknowledged commits, for the release of its erasure and for the logs. Each call to all nodes adds up to 5 s if one has just
stopped answering. A test with two such waits and two such calls took 32.8 s. By reading, a replica that lacked the erasure also counted as rewriting, with a timeout of 30 s.

**Fix.** All waits share a deadline of 20 s, which one call can exceed. It is extended only while all nodes answer, and one that holds the erasure rewrites its files.
The times grow with the round interval, so they are longer above 33 nodes.

**Cost.** While a node is down, `VACUUM` returns its warning after 20 s, and no longer waits for the other nodes to finish. They continue by themselves.

**Tests.** `storage/test_vacuum.py`.
