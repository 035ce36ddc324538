# A copy that commits just before a crash removes the writes of the outage

**Found by.** An independent test of table copies (by a model).

**Symptom.** The node of a copy crashed during its commit. The inserts of the outage became `dropped_table` conflicts once the copy arrived.

**Causes.** There were three.

1. The commit could be in the node's log and nowhere else. The restarted node then published it.
2. The other nodes ended the fence as soon as its holder was down, also if a mirror was about to publish the copy.
3. A node forgot its fences at a restart, so it accepted writes before its own copy had reached its replicas.

**Fix.** The rule is that the other nodes can always learn the outcome.

- The commit of a copy enters its own log only after its mirror has it. So after a crash, either another node has it or it never applies.
- A node whose holder is down, or whose lease has ended, waits 2 s for the mirror's write. It then asks all nodes for the holder's commits, and keeps the fence until it can read those.
  It gives up after 20 s, or at once if a second node is down, so that a network partition refuses no write.
- Each node stores a fence in the file `fences` when it is renewed, and resolves it in the same way after a restart.
- A failed commit may still apply, so it expires the fence instead of removing it.
- The renewal is now the last step before the commit, and is repeated if its answers are over 1 s old. So most pauses of the holder fail the copy.

**What was rejected.** An earlier analysis called the crash equal to a network partition. That holds only if the local write can precede the mirror's.
Voiding the copy at the restart would void the acknowledged commits after it in its origin. A veto of the other nodes in the catalog would apply the rest of its transaction without it.

**What remained,** until a [later fix](hung-disk-during-the-commit-of-a-copy.md). If the holder is cut off or paused for some seconds between the renewal and the arrival of its commit at a mirror, the copy applies later and the writes meanwhile are listed.
The others cannot tell that from a crash, and must accept writes. A cut-off holder acknowledges alone. A paused one could still abort, but only if all its possible mirrors agreed to refuse the batch.

**Cost.** Each copy writes a small file twice at every node, and fails with `58R01` if a node cannot. Its two log writes are serial, and the node's other commits of that lane wait for both.
After a fault during the commit of a copy, the writes to its table wait at least 2 s longer.

**Tests.** `tests/system/catalog/test_crash_during_copy.py`. Its four cases with a crash failed before the fix. That later fix has replaced the repeated renewal.
The simulator's 226 tests also passed in one run in which every third commit of its histories went to its mirror first.
