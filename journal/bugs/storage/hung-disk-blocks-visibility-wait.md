# One hung disk blocked `wait_until_visible` at every node

**Found by.** A model's reading of the code, and then the test below.

**Symptom.** After `fsfreeze` of one node's disk, `CALL rumordb.wait_until_visible()` at a healthy node did not return. Its timeout is an hour. A load ends with that call.

**Cause.** A node answers once its stored frontier has the writes. It was exempt if its writes failed, but not if they had no result.

**Fix.** It is exempt too once its checkpoint has waited for 30 s. Its queries have a notice that it cannot write its disk. The 5 s after which reads avoid it would end the wait for a disk that is only slow.

**Cost.** A call in the first 30 s of a hang waits for their end.

**Test.** `test_wait_until_visible_returns_beside_a_hung_disk`.
