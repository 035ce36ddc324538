# A new node does not start on the host of a drained one

**Found by** an independent, model-run test of recent fixes.

**How it shows.** n3 is drained, and its disk erased. The directory of the added n4 is copied over its key directory, as the installation does. n4 exits with `node n4 was removed from its cluster`, and advises to add the machine as a new node.

**Cause.** The file `node_was_removed` of f6538dc8 does not name its node, so `RemovalMarker::check_start` applies it to any.

**Fix.** The name of the file has the id of its node. No release has written the earlier name. No cost.

**Test.** `test_new_node_starts_on_the_host_of_a_drained_node`.
