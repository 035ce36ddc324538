# An erasure gave a conflict the id of another

**Found by** a model's reading of the code, and shown on a cluster.

**Symptom.** One transaction wrote a key, deleted it, and inserted it several times. After `VACUUM` its conflicts had other ids, and one had that of its
neighbor. So a deleted conflict returned, or a `DELETE` by id removed another.

**Cause.** An id holds the index of the operation among those of its commit and key. The erasure removes the ones before the deletion.

**Fix.** Those are numbered apart, so the others have from the start the ids that they had after the erasure.

**Cost.** The search reads the deletions of each candidate key once more. The conflicts of such commits that are not yet erased change their ids once, at the upgrade.

**Test.** `test_conflicts_keep_their_ids_when_earlier_operations_of_their_commit_are_erased`.
