# Bugs: consistency

These entries cover session tokens, clients without one, staleness notices and clocks.

- [A node whose clock was in 1970 reached no peer](clock-in-1970.md)
- [DDL published deferred writes out of order](ddl-ends-the-write-order.md)
- [A deferred commit delayed `VACUUM` and the expiry of other tables](deferred-commits-delay-maintenance.md)
- [A deferred write lost to its client's earlier one](deferred-write-behind-a-fast-clock.md)
- [A third node's fast clock reorders the writes of a client without a token](deferred-write-beside-third-clock.md)
- [An insert undid a deletion at a node with a slow clock](deletion-at-a-slow-clock.md)
- [An insert undid a deletion while a node with a fast clock was cut off](deletion-beside-a-cut-off-fast-clock.md)
- [A restarted or paused node did not know where a client writes](directory-after-a-restart-or-pause.md)
- [A cut-off node refused `DROP` and `TRUNCATE` after an inherited commit](drop-after-an-inherited-commit.md)
- [A node without TCP counted as healthy](dropped-tcp-with-heartbeats.md)
- [A client without a token missed its write at a node that was catching up](failover-to-lagging-node.md)
- [A write lost to an earlier one of its client at a fast node that the client had left for 30 s](idle-client-at-a-cut-off-fast-clock.md)
- [A node that failed just after a heal hid the later writes of all others](interrupted-reconciliation.md)
- [A notice named a time after the missing write](late-time-in-notices.md)
- [Limits of partial frontiers](limits-of-partial-frontiers.md)
- [A deferred DELETE preceded the INSERT of its client](limits-of-writer-clocks.md)
- [Two limits of writes by key after the readable frontier has fallen back](limits-of-writes-after-frontier-fallback.md)
- [A deletion loses to its client's insert beside a fast clock](low-estimate-of-a-fast-clock.md)
- [An old disk had no notice for a region that it had never known](no-notice-for-a-removed-region.md)
- [Only the first read of a transaction said that it may lack its client's writes](notice-of-own-writes-in-a-transaction.md)
- [A notice said "since 1970-01-01"](notice-since-1970.md)
- [The time in a notice is too late at a node with a fast clock](notice-time-at-fast-clock.md)
- [A notice named only the region of the mirror](notice-without-the-writer.md)
- [With one fast clock, an old deletion removed a later insert](old-deletion-with-a-fast-clock.md)
- [`cluster partition` returned before the traffic was blocked](partition-command-returns-early.md)
- [A client without a token missed its own write](pool-misses-its-write.md)
- [Stopping a node with a fast clock moves all timestamps ahead](timestamps-after-a-corrected-clock.md)
- [The fast clocks of most nodes move the timestamps ahead without a write at those nodes](timestamps-after-most-clocks-were-corrected.md)
- [A request reported or awaited its commits before it had committed](token-before-its-commit.md)
- [A token omitted the tables that its session had listed](token-omits-listed-tables.md)
- [A transaction at a restarted node depended on a backlog that the node had never shown](transaction-after-a-restart-while-reconciling.md)
- [Reads without a token failed after the kill of their writer and of any other node](two-killed-nodes-fail-reads.md)
- [A write by key skipped a row that its node had just shown](write-by-key-after-frontier-fallback.md)
- [A write became visible before one at a silent node](write-order-beside-a-silent-writer.md)
- [Other sessions inherited a deferred commit](inherited-deferred-commit.md)
- [pg_dump listed the tables of one moment and read the rows of another](catalog-query-left-the-cut-open.md)
- [A COPY became visible before a write that was acknowledged before its rows were sent](commit-reused-an-old-lookup.md)
- [With 17 deferred clients, one saw another's later write without its earlier one](deferred-clients-shared-an-origin.md)
- [A pool missed its own writes at a node after one late reply of that node](idle-writer-made-dormant-by-mirrors.md)
- [One run of the history checker missed a write behind a partial network partition](missed-write-behind-a-partial-partition.md)
- [A write by key in a transaction missed a row that its node had shown](regressed-rows-in-a-transaction.md)
- [A client without a token is unavailable while its node and a possible mirror are silent (open)](silent-writer-and-possible-mirror.md)
- [A token stayed on a pooled connection and failed the next clients](token-outlived-its-client.md)
- [After a write by key, a transaction's queries omitted the session's void write](void-commit-unreported-after-a-write-by-key.md)
- [`SHOW` after an unused `SET LOCAL` token lacked the client's writes](show-after-an-unused-local-token.md)
- [A statement that read no row kept an unreadable `SET LOCAL` token](unread-cut-kept-a-local-token.md)
- [A session listed a table, and its next query did not find it](listed-table-was-undefined.md)
