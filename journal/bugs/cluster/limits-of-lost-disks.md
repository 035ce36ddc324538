# Limits of lost disks that remain

**Found by.** A model's review of the limits in the documents and the journal. The arguments below are by reasoning.

## No fix is possible

| limit | why |
| --- | --- |
| A node whose reachable peers all have hung or full disks acknowledges with one copy after 10 s | No second copy can be made, and a partition never refuses a write. Any timeout has such a case. Slow disks [were fixed](single-copy-beside-slow-mirrors.md). |
| Intact frames behind a commit whose two copies are both damaged are void | Each later commit of the origin depends on the damaged one, so no causally consistent cut has it. |
| A node that was removed as dead and still runs is in no notice | No member can tell it from a destroyed one, so that notice could never end. `--dead` is the operator's statement that it is destroyed. The simulator's exemption covers only its unmirrored writes. |
| A write without an acknowledgement can be read, and then be lost with its mirror | A mirror must answer for a killed writer, and cannot know whether that writer's own fsync and acknowledgement took place. If it reaches no third node, it must either show a commit with one copy, or hide an acknowledged one. |
| A seal waits for every node | The silent node may be the mirror. A seal without it shows dependents before a commit that is not lost. `remove-node --dead` ends the wait. |
| A session fails only once for a void commit | The commit is gone, so no later query can reflect it. The error names it, and the same token text fails again on any connection. |
| An isolated node answers from an old copy of its disk | That copy equals the disk of a node that was stopped at that time, which must answer. It has a notice. The limit of 2 s only chooses between a refill and a wait for the forgotten commits. |

## Open

| limit | status |
| --- | --- |
| The values of void commits stay in a log after `VACUUM`, which warns | That log may have the only copy of acknowledged rows, which no conflict lists. Removing only the deleted keys was rejected by reasoning: the `DELETE` has not seen the void write, so the erasure rule keeps it, and a returning disk can make its commit valid again. An edited copy would then differ from the others. It now takes damage to [both copies](../storage/damaged-frame-voids-its-successors.md), or a gap at a mirror. `test_vacuum_erases_the_values_of_void_commits_from_the_log` |
| One refill during a layout change took 125 s | Not reproduced in one run of its seed, for 300 s at 10,000 rows/s. That is a sixth of its load. |
