# Three replicas with damaged manifests were not combined

**Found by.** An earlier independent test of storage (by a model).

**Symptom.** Each node had one flipped bit in its manifest, and all other files were intact. All three set their replicas aside, none could refill the others, and a backup had to be restored.

**Cause.** The manifest was the only description of the segments, so a directory without one supplied nothing.

**Fix.** Each checkpoint also writes the parity of the manifest's 4 KiB blocks, with their checksums. A directory that was set aside supplies pulls by the manifest that this restores. The old parity is removed first, so it reveals no erased value.

**What failed.** A whole copy of the manifest doubled the space of the small segments inside it, which `each_deletion_keeps_a_few_bytes_after_its_row_has_expired` refused.

**What remains.** Damage in a commit index, in several blocks of the manifest or in the footer of the same segment on all three replicas is still not combined.

**Cost.** About 4 KiB and three more synchronizations for each checkpoint.

**Test.** `test_replicas_with_damaged_manifests_are_combined`, and the simulator's `damage_to_each_kind_of_file_on_each_subset_of_the_replicas_loses_no_commit`.
