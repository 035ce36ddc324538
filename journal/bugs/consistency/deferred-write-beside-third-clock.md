# A third node's fast clock reorders the writes of a client without a token

Found by an independent, model-run test of replication and storage.

**How it shows.** In a partition, such a client inserts a row on one side, and then deletes it on the other. Both nodes have correct clocks, but
another node on the first side is 60 s ahead and has written. After the heal the row exists, with an `insert_after_delete` conflict.
This breaks `ReadYourWrites` and `WriteOrder`.

**Cause.** The deferred commit took the estimated wall clock of the silent writer. But that
node's timestamps also follow its readable frontier (`writer.rs`), which has the fast node's commit.

**Fix.** Each node estimates the clocks of all members (`replication/src/protocol/clocks.rs`). A deferred commit takes the time of the fastest. So does every commit while
a node is down, because a client's next write on the other side could else lose to the deferred one.

**Cost.** Peer protocol 6, with two messages, which are exchanged at each greeting, return or step of a clock. The questions of gossip carry a time. During an outage, a fast clock raises
the timestamps also if its node takes no write.

**Limits**, by reasoning. An estimate is too low by the delay of a message, so two writes within that delay can still swap. A clock that is set behind the partition is unknown.

**Test.** `test_deferred_delete_follows_its_insert_beside_a_third_clock` in `consistency/test_clocks.py`.
