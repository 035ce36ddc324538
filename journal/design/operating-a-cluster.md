# Query history, connections, shutdown and certificates

An operator could see running queries, but not yesterday's slow ones, the size of a table, or who held a connection.

## Query history

| option | verdict |
| --- | --- |
| a replicated table | every query would become a write, an idle cluster would commit, and literals would need erasure |
| the log | cannot be queried or limited to a role, and keeps literals on disk |
| one queue in memory | 60,000 rows a second, or one dashboard, would evict everything else within seconds |
| two queues in memory, for slow and other statements, without fast direct statements | chosen |

A restart loses a node's history. The queues are bounded in bytes, and by the cluster's size, because one query gathers all of them:
300 nodes with 2 MiB each would be 600 MiB at the coordinator, and are 64 MiB instead (computed).

Secrets are removed by the kind of the parsed statement, not by a pattern: a pattern misses `PASSWROD 'x'`. So a statement that does
not parse is not recorded, and an error is only its SQLSTATE. Rows are filtered by role id at the node that holds them, so a new
role with an old name sees nothing.

## Signals

Superset stops a query with `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = ...` on a new connection, which a load
balancer can send to any node. So a process id contains its node's id. As an ordinary function the call could run before the filter,
or twice in a retried task. The session sends the signals for the rows of the finished query instead.

## Abandoned cursors

On three nodes of 512 MiB with 600,000 rows of 100 bytes, four unread cursors over a sort held 283 of 335 MB on one node, and a small
grouping there failed with `53200` (measured).

| option | verdict |
| --- | --- |
| a default for `idle_in_transaction_session_timeout` | ends harmless transactions, with their writes |
| spill the cursor | every operator would have to support it, and a result can exceed the disk |
| cancel idle results once a statement lacks memory, and repeat that statement | chosen |

With the same cursors, all six probing queries now succeed after 30 s of idleness. They can still fail before that. Every idle result
of the cluster is cancelled, not only the largest, because a coordinator does not know what its query holds on other nodes.

## A path that drops large packets

Three nodes in a network namespace with an MTU of 1,500, where nftables dropped packets above 1,400 bytes. A shuffle join of 200,000
rows, measured on a busy machine:

| `net.ipv4.tcp_mtu_probing` | before the rule | three runs after it |
| --- | --- | --- |
| 0 | 0.15 s | 60.9, 61.3 and 61.4 s |
| 1 | 0.06 s | 6.6, 0.06 and 0.06 s |

Linux has no socket option for this probing. The node could lower `TCP_MAXSEG` after a timeout, but an overloaded peer causes the
same timeout, and small segments would then slow a healthy link. So the archive ships the setting. A host without it is as slow as before.

## Certificates

An expiry date would turn a missed renewal into a partition of the whole cluster, and there is no revocation list. Replacing the
authority revokes every old key. Doing that in one step would leave old and new nodes `up` for each other, since heartbeats use the
cluster's secret, while their TLS handshakes fail. Three steps keep each pair of consecutive states compatible.

## File descriptors

Sessions get half of the limit on open files, and sockets that have not authenticated a further eighth. Beyond that the listener does
not accept. The HTTP port has no such limit.
