# A request at a paused node overwrote its client's later write without a conflict

## Found by

An independent test of the clients (by a model).

## Symptom

A client without a token sent an `UPDATE` or a `DELETE` to a paused node, resent it elsewhere, and then wrote the row again. When the node resumed, that last write was gone, and no conflict was listed.
A late `INSERT` [undid a deletion](queued-insert-undoes-a-deletion.md) in the same way.

## Cause

The statement started after the pause and fetched its client's writes from the other nodes. So it had seen writes that were made after it was sent.

## Fix

A node samples its readable cut twice a second. After a gap of 1 s in the samples, each connection asks the kernel when its input arrived (`TCP_INFO`).
If that was at least 1 s ago, and the commit's token has a later timestamp, the read cut keeps of other nodes only the sample before the arrival and the session's own token.
The arrival also counts as the start of the commit's wait in the queue, so an insert conflicts with a deletion since then. The late write still wins, and the loser is listed.

## Options that were rejected

- Failing such requests would give errors at a merely starved node.
- Without the kernel's time, a request that was sent after the client's write elsewhere cannot be told from one that was sent before it, so each failover to a stalled node would list a conflict.
- Comparing each overwritten value's timestamp with the arrival would be exact, but the replay keeps no timestamps of a value's writers, and it would be a new rule.

## What remains

A node cannot see a delay in the network, in a proxy or of its whole machine: such a request equals a new one. A wait of under 1 s, a pause that starts between the read of the request and the choice of its cut,
a later write within 50 ms of the request (the tolerance of the two clocks), further input behind the request, and a transaction with DDL or a large write are not covered either. A serial order still explains each result, because a request without a response may take effect at any later time.

A later independent test (by a model) showed the case of further input, which the docs had omitted. `tcpi_last_data_recv` is the arrival of a socket's last data, so a pipelined request makes the first one look new.
So does a request of 200 KB, presumably because its end arrives only when the node reads again. No fix was tried. It needs the arrival of the first unread byte, as from `SO_TIMESTAMPING`.

The finder's script resends at once and resumes the node at once, so it still fails. It passes if the client first waits 1.5 s for a response.

## Cost

Each node wakes twice a second. In a cluster with other commits, such a request can list a value that another connection wrote elsewhere shortly before it was sent. No format changes.

## Tests

`tests/system/writes/test_late_requests.py`. Its cases with a proxy and with further input are expected to fail.
