# Three storage tests failed after a stall of their node

**Found by.** A CI run during which a build starved the nodes of CPU.

**Symptom.** `test_single_node_answers_queries_after_damage_in_a_storage_log` found no `*.log` to damage.
Two `VACUUM` tests in `test_full_disk.py` failed at `assert notices == []`.

**Cause.** The tests were wrong.

- A checkpoint removes the storage log and its copy, and is due 30 s after the previous one. The damage test assumed that none precedes its kill.
  The node's files from that run were not examined, so the checkpoint is an inference.
- `notices` also held the notices of the setup. "The change is committed, but not yet visible at every node" comes from DDL that waits over 3 s,
  or from a purge of the recycle bin, which is empty in these tests. The other notice ended in "reconciling". It comes from a statement that
  fixes a cut at a stalled node, which `VACUUM` without `FULL` does not do.

**Fix.** The damage test repeats its 100 inserts and its kill until the file contains all 100 rows, and then expects the rows of all attempts.
It fails after 10 attempts. The `VACUUM` tests clear `notices` just before `VACUUM`, and still accept no notice from it.

**Test.** With a delay of 35 s before the first kill, the damage test passes in its second attempt.
