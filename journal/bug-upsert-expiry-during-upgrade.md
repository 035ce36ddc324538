# Replicas diverge if older nodes discard an upsert during an upgrade

Found by an independent, model-run test of recent fixes.

**How it shows.** An upsert of commit 629d09a inserts a row and assigns a later retention time. One node is upgraded, and the others expire and
discard the row before their upgrade. The digests still differ after 125 s, which breaks `Convergence`. If the upgraded node has inserted those keys
again, it lists 20 `duplicate_key` conflicts, the others list none, and a query of all nodes lists 8. The rows were equal. The case of the test
passes before commit 3c0a2568. The variant with further writes had unequal digests before it too.

**Cause**, by reading. `find_individually_erased_rows` keeps an upsert that 629d09a erases, also under an expiry of 629d09a.
`bug-expired-upsert-divergence.md` predicts this cost.

**Open.** Tests, in `test_tie_breaking_side_effects.py`: `test_replicas_converge_after_older_nodes_discard_an_upsert`.

Two fixes were rejected by reasoning, and neither was built. Erasing such an upsert under every expiry of 629d09a would change the replay of stored commits, and
silently lose its assignments to a concurrent insert. A scrub at the end of each upgrade would read all data and refill a whole region at once. The daily scrub refills the same replicas.
