# Reads without a token failed after the kill of their writer and of any other node

**Found by.** An independent, model-run test of the rule for clients without a token.

**Symptom.** n0 and n5 were killed. A client that had written at n0 got `58R01` at every node, although n3, the mirror, answered.

**Cause.** Two silent nodes may be cut off together, and one is then the other's mirror. So every node counted as a possible mirror.

**Fix.** A node that was healthy until its machine refused a connection has *exited*, for as long as it keeps refusing. It takes no further writes. Each node reports its
mirrors to all others before they get a batch, so a lookup needs only the answers of those. It unites the reports of all nodes that answer, so a node that has
restarted since uses their evidence. If no running node has seen the exit, the client's reads fail and its commits stay deferred until the nodes return or are removed as dead.

**No fix is possible** for two machines that stop answering. A reader receives the same as if they were cut off together and took writes, which it must not omit.
Two paused processes are treated in the same way.

**Cost.** A report to all nodes when a node's set of mirrors changes, and four connection attempts a second to a node that has exited. Two cases now look like
an exit, and get a notice in place of the error: a firewall that rejects connections and does not drop them, and two nodes that are cut off, take a write, are killed
and become reachable again within about 2 s.

**Tests.** `test_mirror_answers_for_a_writer_that_is_killed_with_an_unrelated_node`, `test_read_fails_if_a_writer_is_killed_with_the_mirror_that_it_took_in_a_partition`.
The history checker no longer accepts any second killed node as the cause of the error.
