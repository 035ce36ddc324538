# Replicas diverge if older nodes discard an upsert during an upgrade

Found by an independent, model-run test of recent fixes.

**How it shows.** An upsert of commit 629d09a inserts a row and assigns a later retention time. One node is upgraded, and the others expire and
discard the row before their upgrade. The digests still differ after 125 s, which breaks `Convergence`. If the upgraded node has inserted those keys
again, it lists 20 `duplicate_key` conflicts, the others list none, and a query of all nodes lists 8. The rows were equal. The case of the test
passes before commit 3c0a2568. The variant with further writes had unequal digests before it too.

**Cause**, by reading. `find_individually_erased_rows` keeps an upsert that 629d09a erases, also under an expiry of 629d09a.
`../writes/expired-upsert-divergence.md` predicts this cost.

**Fix.** When the last member has its version, a node waits until all nodes hold the acknowledged commits. If it then keeps such an upsert under an expiry
of 629d09a, it scrubs its replicas (`upgrade_scrub.rs`). That refills those which differ from both others, as the daily scrub would. Other clusters get no additional scrub.

Erasing such an upsert under every expiry of 629d09a was rejected by reasoning. It would change the replay of stored commits, and silently lose its assignments to a concurrent insert.

**Cost.** The affected nodes of a region are refilled together, and not in the course of a day. Each keeps its former replicas in `damaged`. With 2 million rows
on three nodes, the digests were equal 1.4 s after the upgrade, and no query of that table failed.

**Still open**, by reading. If two replicas keep the upsert and the third has discarded it, or the upgraded node restarts before its scrub, only the daily scrub repairs that.

**Test.** `test_replicas_converge_after_older_nodes_discard_an_upsert` in `cluster/test_upgrade_writes.py`.

## The scrub at the first start could be skipped

The replicas stayed unequal in about one of five simultaneous starts. The first guess, the new expiry rule, was wrong: the failing binary did not have it.
A log line showed all three nodes as up while only the starting node had answered. It then waited only for its own commits, lacked the expiry, and found nothing to scrub.
The wait now needs an answer of every member. It has no timeout any more, because a region that was upgraded two minutes after the first had the same effect.
