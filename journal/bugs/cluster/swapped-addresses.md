# Nodes that swapped their addresses did not rejoin

**Found by.** An independent test of assumptions about outside services (by a model).

**Symptom.** Two nodes restarted at each other's addresses. While clients polled system tables, all nodes were `up`, and writes were not replicated.

**Cause.** A name was resolved again only while its node was down. The moved node's own connections kept it up, while those to its old address failed in the TLS handshake.

**Fix.** Any failure to open a connection also makes the next round resolve that name. Resolving all names in each round would have sent 18,000 DNS queries a second from 300 nodes.

**Test.** `test_nodes_that_swap_their_addresses_rejoin`.
