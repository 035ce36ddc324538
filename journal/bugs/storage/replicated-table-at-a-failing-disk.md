# A scan of a replicated table did not move to another node

**Found by.** An earlier independent test of disk faults (by a model).

**Symptom.** A query of a `DISTRIBUTED REPLICATED` table failed with `XX001` on a damaged page of its coordinator, and with `58R01` if that node's disk had just begun to hang.

**Cause.** The coordinator scans such a table in its own last stage, which no other node can run.

**Fix.** After either error, the query is planned once more with its node avoided. The planner then gives the scan a task, as it does at a node with a backlog. Giving every such scan a task would have slowed all small queries.

A write, a cursor and `COPY TO` start again in the same way, unless they have already added rows to their transaction.

A [repair that starts during the query](query-at-the-start-of-a-repair.md) counts as such an error too. `VACUUM FULL` and `ALTER TABLE` always give their scan a task.

**What remains.** A statement that has already returned or written rows still fails, with `XX001` and without an effect.

**Test.** `test_scan_of_a_damaged_page_continues_at_another_replica`, `test_scan_at_a_node_with_a_hung_disk_uses_another_replica`.

**A wrong guess.** The first test failed once with `XX001` on a loaded machine, which suggested that the second attempt prefers its own node to slow ones. That build predated the commit that passes the avoidance to the query engine.
With both other nodes paused for 2 s, the query waits and succeeds. After about 5 s it gives them up, and reports its own `XX001`.
