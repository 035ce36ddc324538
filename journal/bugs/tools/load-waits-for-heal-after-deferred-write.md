# A load waits for the heal if its role has a deferred write

**Finder:** an independent, model-run test of the operator's tools.

**How it shows.** A client without a token has written in a region that is then cut off. It writes one row to any table on the other side, and runs
`rumordb load` there with the same role and address. The load commits its rows, prints "still waiting", and had not ended after 70 s. Other clients
do not see the rows. Without that one write, the load returns at once. [Loading files](../../../docs/loading.md) says that a load whose rows a partition
hides fails after 40 s, but names only a partition that starts during the load.

**Cause** (from reading). `run_load` gives its chunks the token of its first connection, which holds the client's deferred commit. So the chunks are
not published before the heal. `Cluster::wait_until_visible` in `load/src/cluster.rs` fails only if fewer nodes are up than at the start of the
load, and these nodes were already down then.

**Fix.** After 40 s, the load also checks the token of its first connection. If that is not visible and any node is down, it fails with `58R01` and the hint that
its rows are committed. The rows must keep that dependency: the earlier write can be the `DELETE` that precedes a reload.

**Failed attempt.** Waiting for that token in every load cost a further connection attempt to a paused node, so `test_abandoned_chunk_is_not_committed_after_the_load` timed out.

**Cost.** That failure takes 43 s.

**Test:** `test_load_ends_during_a_region_cut` in `tests/system/tools/test_load.py`.
