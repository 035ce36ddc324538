# Bugs: limits

These entries cover memory, timeouts, and the sizes of statements and of the catalog.

- [Analysts that also write shared no execution](analysts-that-write-shared-no-execution.md)
- [A cancelled statement kept its threads busy](cancelled-query-threads.md)
- [Any role could put every node above its memory limit for good](catalog-history-memory.md)
- [A read at an old cut held all changed rows in memory](changed-rows-of-an-old-cut.md)
- [Reading the conflicts of one key ended all its replicas](conflicts-of-one-key-memory.md)
- [One statement overflowed the stack of a node](deep-statement.md)
- [Small queries took gigabytes while they were planned](expanding-plans.md)
- [The first price changes multiplied the work of full machines](first-price-changes-multiplied-the-work.md)
- [Updates of one growing row took a node past its memory limit](growing-row-exceeds-the-memory-limit.md)
- [The histories of wide dimension rows took nodes past their memory limit](histories-exceeded-the-memory-limit.md)
- [The histories did not answer after a heal](histories-lost-after-a-heal.md)
- [Idle HTTP connections made a node refuse writes](idle-http-connections.md)
- [Resident memory that no query held](idle-resident-memory.md)
- [The join order of a few coordinators built a second view on all nodes](join-order-of-a-few-coordinators-built-a-second-view.md)
- [A join of ten sales reserved 4 bytes for each row of their segments](join-of-few-rows-reserved-whole-segments.md)
- [A join repeated the long values of a small table for a whole vector](join-repeated-long-values.md)
- [After a crash, each join made all owners scan the dimension](joins-after-a-crash-each-scanned-the-dimension.md)
- [A `CUBE` of 12 keys took a node past twice its memory limit](large-cube.md)
- [A long history after an expiry exceeds the memory limit](long-history-after-expiry.md)
- [Eight lateral joins failed with 54001](many-lateral-joins.md)
- [The commits of one node fell behind by 34 s](one-connection-fell-behind.md)
- [Parsed statements were outside the memory limit](parsed-statement-memory.md)
- [Sixteen timed-out statements blocked the writes of a node](planning-blocks-writes.md)
- [One call with two long arguments ignored its timeout](quadratic-calls-ignored-timeouts.md)
- [The relay of a query kept a failed gather](relay-kept-a-failed-gather.md)
- [Writes by key loaded all their stored rows unreserved](rows-read-by-key-memory.md)
- [The savepoints of a transaction had no reservation](savepoints-had-no-reservation.md)
- [A scan of large values took a node past its memory limit](scan-of-large-values.md)
- [Nodes that were always a little late were never avoided](slightly-late-nodes-were-never-avoided.md)
- [A slow coordinator gave itself all tasks, and no other node repeated them](slow-coordinator-kept-all-tasks.md)
- [A spilling query made a node refuse writes](spill-fills-disk.md)
- [The third attempt of a short task waited 5 s for an idle node](stalled-short-task-waited-for-an-idle-node.md)
- [`pg_terminate_backend` did not end a client that does not read](terminate-unread-connection.md)
- [A query string failed with 57014 after its commit](timeout-after-the-commit-of-a-query-string.md)
- [A cancelled window keeps its query thread](uncancelled-moving-frame.md)
- [Some functions allocated large values unchecked](unchecked-value-memory.md)
- [Views kept their literals outside every limit](views-kept-uncounted-literals.md)
- [Window functions took a node past its memory limit](window-result-memory.md)
- [One row of an Arrow stream aborted the node](arrow-types-overflowed-the-stack.md)
- [An Arrow stream of 7 MB took a node past twice its memory limit](arrow-views-expanded-at-once.md)
- [Idle connections and large messages took a node past its memory limit](connections-had-no-budget.md)
- [After two oversized `CopyData` messages, a connection never answered](oversized-copy-data-hung-the-connection.md)
- [A long pattern or name took a node past twice its memory limit](patterns-and-names-had-no-reservation.md)
- [The backup of a wide table took a node to twice its memory limit](wide-backup-exceeded-the-memory-limit.md)
- [A case-insensitive regular expression kept a thread busy after its timeout](case-folding-ignored-the-timeout.md)
- [Beside idle cursors, short statements waited for a long query](idle-cursors-paused-short-queries.md)
- [Concurrent large `CopyData` messages took a node past twice its memory limit](large-copy-messages-had-no-budget.md)
- [A new column made queries build their partial aggregates again](new-column-discarded-partial-aggregates.md)
- [Under 200 long queries, short ones waited behind them](paused-queries-filled-the-process.md)
- [Queries waited while the slopes of unpopular items were built](queries-waited-for-all-slopes.md)
- [An unreachable dimension discarded partial aggregates](region-cut-discarded-partial-aggregates.md)
- [A client that stalled inside a large message made all other large messages fail](stalled-message-kept-its-share.md)
- [Each query of a cold cluster looked up all keys](cold-queries-each-looked-up-all-keys.md)
- [Each query repeated the search for the sales of unpopular items](searches-for-unpopular-items-multiplied.md)
- [A stalled task was never repeated once the stage had used its hedges](stalled-task-without-a-hedge.md)
- [Coordinators chose different join orders, and each order built its own partial aggregates](two-join-orders-built-two-views.md)
- [Blocks that no query scanned read their dictionaries for each changed price](unscanned-blocks-read-their-dictionaries.md)
- [A write expanded a whole batch before it reserved memory](writes-expanded-whole-batches.md)
- [Tests whose outcome a pause of a node decided](tests-that-a-pause-decided.md)
