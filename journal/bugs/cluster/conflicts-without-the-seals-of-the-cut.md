# A replica listed conflicts without the seals of the cut

**Found by** an independent test of histories (by a model). The symptom was a known issue, and had been blamed on two updates of one row.

**Symptom.** Just after a seal, `system.conflicts` lacked the hidden values of one partition. With a failing disk at that replica, it lacked them
until the disk worked again.

**Cause.** The request carried only the version vector, and the replica used the seals that its own storage had. Those arrive after gossip and a
durable checkpoint.

**Fix.** The request carries the seals of the coordinator, and the replica merges them with its own. It needs no wait. The copies before an erasure or
a purge wait until storage has the seals of the frontier.

**Cost.** A new variant of one peer message, which is sent from protocol version 9 on.

**Test.** `test_conflicts_are_complete_while_a_replica_has_not_stored_a_seal`, `test_value_that_a_void_commit_has_hidden_is_listed`
