# Three replicas with damaged manifests were not combined

**Found by.** An earlier independent test of storage (by a model).

**Symptom.** Each node had one flipped bit in its manifest, and all other files were intact. All three set their replicas aside, none could refill the others, and a backup had to be restored.

**Cause.** The manifest was the only description of the segments, so a directory without one supplied nothing.

**Fix.** Each checkpoint also writes the parity of the manifest's 4 KiB blocks, with their checksums. A directory that was set aside supplies pulls by the manifest that this restores. The old parity is removed first, so it reveals no erased value.

**What failed.** A whole copy of the manifest doubled the space of the small segments inside it, which `each_deletion_keeps_a_few_bytes_after_its_row_has_expired` refused.

**What remains.** Damage in a commit index, in several blocks of the manifest or in the footer of the same segment on all three replicas is still not combined.
No fix was built for these, and they are not all impossible. By reasoning:

| damage on all three replicas | why the present files do not suffice | what a fix needs |
| --- | --- | --- |
| a commit index | Replicas exchange values by commit and ordinal, which only this index maps to rows. | Pulls of the commits in its intact pages, or a parity in each segment. |
| a footer | It has the only offsets, encodings and checksums of the pages. | A second footer or a parity, in a new segment format. |
| several blocks of a manifest | One parity block restores one block. | A code with more parity blocks. The whole copy above failed on space. |

Each replica merges its segments on its own, so their files differ, and one cannot supply the bytes of another.

**Cost.** About 4 KiB and three more synchronizations for each checkpoint.

**Test.** `test_replicas_with_damaged_manifests_are_combined`, and the simulator's `damage_to_each_kind_of_file_on_each_subset_of_the_replicas_loses_no_commit`.
