# An erasure kept a conflict whose write a later deletion had seen

Seed 4499999997 of the simulator found it, after [a change of the protocol's timers](../cluster/collapse-under-writes.md) had altered its history.

A deletion that had read a void commit removed an insert that it had not seen. A later deletion of the key had seen both. The erasure should then remove the inserted value with its conflict, but it copied the conflict to the archive.

A reader of a void commit counts all writers of the row as hidden from it, and an erasure keeps the conflicts of hidden writes. That exception is meant for writes that the deletion has seen, so it now applies only to those.
It changes which copies an erasure commits, and no rule of the replay. The test is `promises_hold_when_nodes_are_suspended`, which has that seed.
