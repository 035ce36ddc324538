# An open transaction lost a dropped table after a minute

**Found by** two independent, model-run tests, of the core and of clients.

**Symptom.** On a healthy cluster, a transaction, a `pg_dump` or a backup failed if it read a table, or `system.conflicts`, over a minute after another client's `TRUNCATE` or `DROP`.

**Cause.** Only a timer delayed the discarding. Expiries and erasures also wait for the cuts in use.

**Fix.** While a node stores rows of a dropped table, it asks all nodes in each round which DDL their cuts hold. It uses their readable frontiers, because one lagging
node stops the stable ones. That also keeps the rows for the queries of a node that is catching up. A node with less than twice its reserve free does not wait.

**Cost.** An idle open transaction keeps the space of dropped tables in use until the disk is nearly full. The peer protocol has a new request.

**Tests.** `test_transaction_reads_its_cut_over_a_minute_after_a_reload`, `test_open_transaction_keeps_no_dropped_table_on_a_full_disk`.
