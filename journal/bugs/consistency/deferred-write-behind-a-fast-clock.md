# A deferred write lost to its client's earlier one

**Found by.** An independent, model-run check of the promises under faults.

**Symptom.** In a region cut, a pool without a token inserted a row at a node whose clock was 3 s ahead, and then deleted it on the other side. After the heal the row existed, with an `insert_after_delete` conflict.

**Cause.** Deferral orders only the publication. The timestamp came from the local clock.

**Fix.** A node reports its clock with each announcement and token. A deferred commit takes the last reported time of its silent writers plus the monotonic time since, if that is later.

**Cost.** A field in two messages of peer protocol 5. Such a commit wins against concurrent writes as one of the fast node does.

**Limit.** The estimate is too low by the delay of one message, and lacks a later drift or step of that clock. A node that has restarted since has none. No message crosses the partition, so
nothing can show those. The loser is listed.

**Test.** `test_deferred_delete_applies_after_the_insert_of_its_client`.
