# A third node's fast clock reorders the writes of a client without a token

Found by an independent, model-run test of replication and storage.

**How it shows.** In a partition, such a client inserts a row on one side, and then deletes it on the other. Both nodes have correct clocks, but
another node on the first side is 60 s ahead and has written. After the heal the row exists, with an `insert_after_delete` conflict.
This breaks `ReadYourWrites` and `WriteOrder`.

**Cause**, by reading. `WriterClocks` (`replication/src/protocol/clients/clocks.rs`) estimates the wall clock of the silent writer. But that
node's timestamps also follow its readable frontier (`writer.rs`), which has the fast node's commit.

**Open.** Test: `test_deferred_delete_follows_its_insert_beside_a_third_clock` in `test_upserts_and_clocks.py`.
