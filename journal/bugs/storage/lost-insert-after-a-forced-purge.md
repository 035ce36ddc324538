# An insert that has lost to an expired row takes effect after a forced purge (open)

**Found by.** The design of the [confirmed frontier](../../design/confirmed-frontier.md), which left it as a known issue without a test.

**Symptom.** A cut-off node runs `INSERT ... ON CONFLICT DO NOTHING` for a key that exists, and cannot read it. The row expires, and a full disk or the node's removal as dead lets the purge run without that node.
When it returns, the inserted row appears. With a confirmed purge it would not. An upsert likewise inserts its row, and does not list the assignments that it would have made to the expired one.

**Why no fix exists.** The argument is by reasoning. Take two executions that differ only in whether the expired rows included the key.

1. The insert must have no effect in the first, and must apply in the second, where it is an acknowledged sale.
2. The returning node cannot tell them apart, because it need not store the key's partition. So the replicas must.
3. They do not know in advance which keys the node has written. So they must keep every expired key, for as long as the node can return, which has no bound.
4. The purge exists to remove those keys: a table can consist of its key, so keeping them frees no full disk, and a dead node would block the retention of keys for good.

Applying the insert is the choice that loses no acknowledged row. Its result is that of the order in which the expiry precedes the insert.

**Test.** `test_insert_that_has_lost_to_an_expired_row_has_no_effect` in `storage/test_purges.py`, whose case `dead_node` is an expected failure.
