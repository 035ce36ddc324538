# A write by scan that misses its client's row at a cut-off node is not listed (open)

**Found by** a review of the known issues.

**Symptom.** A client without a token inserts a row at a single node that is cut off, and runs `UPDATE ... WHERE version = 1` at another. The
statement reports 0 rows with a notice, never applies, and is in no conflict.

**Cause.** The other nodes cannot tell that run from one in which the silent node was killed without the insert, so the row count cannot be right in
both. A skipped write is stored with its key, and this statement names none.

**Fix.** None yet. Two were considered and not built. Failing the statement would fail every such write without a token while any node is down,
against `QueryAvailability`. Listing it unconditionally would add a conflict for each of them during any outage. An exact listing needs a stored
predicate that the replay evaluates on each late row, which is a new kind of operation.

A third design was worked out and not built. The statement's node keeps its plan, runs it again once the silent nodes answer, and commits a skipped write for each key that it then finds. It needs no new operation, but:

- The plan is only in memory, so a restart or a long outage loses it.
- It cannot be restricted to the client's own rows. A stored commit has no client id, and a node forgets a client's last writes once every node has them, which can precede the second run.
- Without that restriction it lists the matching rows of every client in a cut-off region, and those that a restarted node takes before the second run.

An exact listing therefore needs both the predicate and the client id in stored commits. But an inexact one would end the silence, so only the wrong row count is unavoidable.
The statement could commit a record of its table, its cut and the silent nodes, which counts as a conflict only if one of those nodes turns out to have an earlier write of that table outside the cut.
A killed node without such writes then causes none, and a cut-off region causes false ones. That needs a new kind of record, and was not tried.

**Cost.** None. A session token avoids the case.

**Test.** `test_skipped_update_without_a_key_applies_or_is_listed` is expected to fail.
