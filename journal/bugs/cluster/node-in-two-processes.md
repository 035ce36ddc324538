# One node ran on two machines

**Found by.** An independent, model-run test of layout changes and lost disks.

**Symptom.** A node was moved, and its old process kept acknowledging writes that no member got. No answer had a notice.

**Cause.** The members reply to one address, so the other process looked cut off to itself, and like the same node to them.

**Fix.** A member that gets requests of two boots at the same time tells the one to which it does not send. That one refuses clients with
`57P03`. The member logs an error and adds a notice.

**Cost.** The writes that the second process took before it reached a member stay on its disk, until that is started in place of the other.

**Test.** `test_node_that_runs_on_two_machines_is_detected`.
