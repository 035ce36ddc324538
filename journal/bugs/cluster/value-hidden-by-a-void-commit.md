# A value that a void commit had hidden was overwritten without a conflict

**Found by.** A model's reading of the [same fault of stores](../../design/store-edits.md), and then a system test.

**Symptom.** A replicated write sets a price to 6. A transaction that had read the earlier price sets it to 7 at a cut-off node. Its client reads 7, fails over with its token, and sets 8.
The disk of the cut-off node is destroyed, so the 7 is void. The row has 8 and `system.conflicts` is empty, although no writer has read the 6. With an intact disk, the 6 is listed.

**Cause.** A write has seen all commits of its cut. That presumes that each of them which the client could not read is listed by the commit that has overwritten it, and a void commit lists nothing.
The loss of the 7 is unavoidable. That of the 6 is not, because it is on three replicas.

**Fix.** An update or a deletion whose cut has void commits has seen only the values whose writers have seen those commits too. The search for conflicts applies this rule, so no stored state changes, and a raised seal undoes it.
A write that arrives after the seal lost its void commits with its dependencies, which the first design had overlooked. Its read cut now keeps them.

| option | why not |
| --- | --- |
| Replay the void operations to find what they have hidden | They may have reached no replica, as in the test. |
| A write that cannot read its row has seen nothing | Each failover in a network partition would list false conflicts, although nearly no commit becomes void. |
| Refuse the write of a session with a void commit | The write can precede the seal. |

These options were rejected by reasoning.

**Cost.** The keys of a void commit are unknown, so such a client's first overwrite of any value is listed, also if it has read that value. This lasts until its next query reports the void commit.
In a cluster with a seal, the first query of `system.conflicts` after a start or a further seal reads the commit index of each segment with updated rows. That time was not measured.

**Open.** The edits of a store are exempt. A store resends its own void transactions, whose successors the rule would list although nothing is lost, and `test_edits_that_two_gateways_commit_count_once` forbids that.
Its stamps cover the values that those transactions have hidden, but not those that the void commit of another client has. Such a value is still lost without a conflict. A fix needs the store to record which values of its copy came from unreplicated commits.

**Test.** `test_value_that_a_void_commit_has_hidden_is_listed`. `test_value_that_a_void_commit_of_another_client_has_hidden_is_listed` is expected to fail.

## An intermittent case remains

`test_value_that_a_void_commit_has_hidden_is_listed[before_seal]` failed once under the load of the whole test suite. The rows that had been deleted or upserted once were listed, but the row with two updates was not.
Ten runs on an idle machine passed. I have not found the cause, nor whether the conflict appears later, so this counts as an open fault of class A. The test reports exactly that outcome as an expected failure, and fails for any other.
