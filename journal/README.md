# Journal

The journal records why rumordb is as it is. Unlike the [manual](../README.md), an entry describes the time of its writing, so its
figures and paths can be outdated.

- A file in `design/` covers one decision: the problem, each option with its measurements, what failed, and the choice.
- A file in `bugs/` covers one defect: its symptom, cause, fix and test. The subjects are those of the [system tests](../docs/testing.md#adding-a-system-test).

Add a new entry to the list on this page, or to that of its subject.

## Design notes

### Storage

- [The column segment format](design/segment-format.md)
- [How a replica stores operations](design/replica-storage.md)
- [The log, checkpoints and merges of a replica](design/compaction.md)
- [Writes that do not pay for history](design/key-summaries.md)
- [Commit latency beside queries](design/live-ingest.md)
- [The cost of a live write](design/write-path.md)
- [Damaged and full disks](design/damaged-disks.md)
- [Expiring rows](design/expiry.md)
- [Erasing deleted values](design/erasure.md)
- [An erasure removes unseen writes, after a copy of the lost ones](design/erasure-of-unseen-writes.md)
- [Markers let replicas agree on an erasure beside a removal](design/erasure-beside-a-removal.md)
- [Sweeps remove what no deletion can erase](design/erasure-sweeps.md)
- [The confirmed frontier, and expiries that only hide](design/confirmed-frontier.md)

### Replication and membership

- [Transport between nodes](design/transport.md)
- [Failure detection](design/membership.md)
- [The commit log: group commit, files and backpressure](design/commit-log.md)
- [The remote mirror](design/remote-mirror.md)
- [Anti-entropy: how a commit reaches every replica](design/anti-entropy.md)
- [Reconciliation after a region cut, and the refill of an empty node](design/reconciliation.md)
- [Bounded memory for bulk writes and replication's queues](design/flow-control.md)
- [Dispatching and merging through relays](design/relays.md)
- [Version vectors: what identifies a write, and what a query reads](design/version-vectors.md)
- [Which origin a commit enters](design/origins.md)
- [Sealing a lost log](design/lost-logs.md)
- [Adding and removing nodes](design/layout-changes.md)
- [Suspending a failed node](design/suspension.md)
- [Adjacent protocol versions](design/protocol-versions.md)
- [The deadline of a read behind a saturated link](design/read-deadline.md)
- [When an empty catalog counts](design/bootstrap.md)
- [One cluster clock](design/cluster-clock.md)
- [Cuts, notices and timeouts at the start and the end of an outage](design/outage-edges.md)
- [Reconciliation beside live writes on a saturated link](design/saturated-links.md)
- [Telling a dashboard that writes are missing](design/visible-staleness.md)

### Writes and transactions

- [What a write has seen](design/conflict-rule.md)
- [`system.conflicts` at any size](design/many-conflicts.md)
- [Key lists, increments and the read before a write](design/writes-by-key.md)
- [Increments, skipped writes and defaults that were wrong at their limits](design/increments-without-their-row.md)
- [Read-your-writes for clients without a token](design/clients-without-tokens.md)
- [A burst of clients in a large cluster](design/client-bursts.md)
- [Session tokens on pooled connections](design/pooled-connections.md)
- [Store nodes, their receipts and the change stream](design/stores.md)
- [1,400 stores at six gateways](design/store-fleet.md)
- [Updates and deletions at a store](design/store-edits.md)
- [What a publication is bound to](design/bound-publications.md)

### Catalog

- [Schema changes and constraints without coordination](design/schema-changes.md)
- [Schemas, renames and dropped columns without coordination](design/migrations.md)
- [Sharing table definitions between catalog versions](design/shared-table-definitions.md)
- [The recycle bin, and one rule for late writes](design/recycle-bin-and-late-writes.md)
- [Roles and privileges without coordination](design/access-control.md)
- [pg_catalog as ordinary tables](design/catalog-tables.md)
- [ADD PRIMARY KEY copies the table](design/add-primary-key.md)
- [Fences around the commit of a table copy](design/copy-fences.md)
- [Generated keys without a sequence](design/generated-keys.md)

### SQL

- [The SQL endpoint: direct plans, templates, and what runs on which thread](design/sql-endpoint.md)
- [Who turns SQL into a plan](design/sql-binder.md)
- [Expressions in the fused scan](design/expressions.md)
- [Letters outside ASCII](design/letter-case.md)
- [Statistics, time zones and infinite times](design/statistics-and-time-zones.md)
- [One statement that updates millions of rows](design/large-statements.md)
- [Long lists, and memory that stayed after use](design/long-lists.md)
- [Volatile and failing expressions in the optimizer](design/optimizer-audit.md)
- [QUALIFY, max_by and other warehouse SQL](design/analyst-functions.md)

### Query execution

- [The structure of the distributed planner](design/distributed-planner.md)
- [Task scheduling: retry, recomputation and hedging](design/task-scheduling.md)
- [The exchange: pulled pages of bit-packed columns](design/exchange.md)
- [Keeping a large shuffle inside the regions](design/regional-shuffle.md)
- [Shipping fewer rows](design/shipping-less.md)
- [Join strategies, join order and combiners](design/join-strategies.md)
- [The hash join, key filters and the plain scan](design/hash-join.md)
- [Skew in the hash shuffle](design/skew.md)
- [Semi-join reduction: stored dictionaries, answered by position](design/semi-join-reduction.md)
- [The incremental semi-join](design/incremental-semi-join.md)
- [Any key type and any dimension in the fused scan](design/keys-and-dimensions.md)
- [Merged dictionaries, and aggregation in shards](design/merged-dictionaries.md)
- [Random star queries, and the cost of the scan](design/random-stars.md)
- [Shared scans, and an overload that sustained itself](design/shared-scans.md)
- [Selective queries, indexes and the fixed cost of a query](design/selective-queries.md)
- [The CPU time of a dashboard query](design/dashboard-throughput.md)
- [Windows without PARTITION BY](design/global-windows.md)
- [Aggregates, sorts and windows over millions of keys](design/large-operators.md)
- [Admission control and the memory limit](design/overload.md)
- [A query that waits for a build does not count as the oldest](design/priority-inversion.md)
- [Settings, limits and shares of roles](design/workload-isolation.md)
- [Limits of query availability that remain](design/query-availability-limits.md)
- [Operators for ad-hoc queries](design/adhoc-operators.md)
- [JSON, and functions in the language SQL](design/json-and-sql-functions.md)
- [Materialized views](design/materialized-views.md)
- [One aggregation operator, and the passes around it](design/aggregation-operator.md)
- [Text scans and text keys, and where ad-hoc queries spend their time](design/text-scans.md)
- [Partial aggregates for each segment](design/partial-aggregates.md)
- [Slopes in the build, and corrections without a lock](design/slopes-in-the-build.md)
- [Merged partial aggregates, and slopes in a file](design/merged-partial-aggregates.md)
- [Caches for two years of sales](design/large-tables.md)
- [Dimension blocks beyond the memory](design/spilled-blocks.md)
- [The first execution over two years of sales](design/first-execution.md)
- [Changed prices, ahead of the queries](design/changes-ahead-of-queries.md)
- [One execution for the concurrent scans of a region](design/delegated-scans.md)
- [Repeating a late task within a round trip](design/early-hedges.md)
- [Indexes and partial aggregates on disk](design/derived-files.md)

### Tools and operation

- [The loader](design/bulk-load.md)
- [Large writes, and MERGE](design/large-writes.md)
- [Loading the exact values of a file](design/exact-file-values.md)
- [Text dialects, and columns in paths](design/text-dialects-and-partition-paths.md)
- [Backup and restore](design/backup.md)
- [Role membership, default privileges and the audit log](design/roles-and-audit.md)
- [Export, incremental backups and object storage](design/export-and-incremental-backup.md)
- [Query history, connections, shutdown and certificates](design/operating-a-cluster.md)

### Measurements

- [The baseline](design/baseline.md)
- [Earlier figures in detail](design/earlier-figures.md)
- [Background traffic up to 1,000 nodes](design/scaling.md)
- [First run on separate machines](design/separate-machines.md)
- [Three billion sales on 300 machines](design/three-hundred-machines.md)
- [Two years of sales on thirty machines](design/two-years-on-thirty-machines.md)
- [Where the time goes at full size](design/where-the-time-goes.md)
- [The main job on thirty machines, before and after the work on speed](design/speed-on-thirty-machines.md)
- [The stalls of the main job on thirty machines](design/stalls-on-thirty-machines.md)
- [What the fixes cost](design/cost-of-the-fixes.md)
- [What the correctness fixes cost the main workload](design/cost-of-the-correctness-fixes.md)

### Tests and code structure

- [The deterministic simulation](design/simulation.md)
- [The history checker](design/history-checker.md)
- [Store nodes and region faults in the history checker](design/checker-stores.md)
- [Finding wrong answers](design/differential-testing.md)
- [Fuzzing the decoders](design/fuzzing.md)
- [The duration of CI](design/ci-duration.md)
- [The crates above replication](design/crate-boundaries.md)
- [The layout of the system tests](design/system-test-layout.md)

## Bugs

| subject | defects |
| --- | --- |
| [`sql`](bugs/sql/README.md) | wrong or refused query results |
| [`writes`](bugs/writes/README.md) | upserts, increments, `RETURNING`, and missing or false conflicts |
| [`catalog`](bugs/catalog/README.md) | DDL beside other sessions, renames, reloads and privileges |
| [`consistency`](bugs/consistency/README.md) | session tokens, clients without one, staleness notices and clocks |
| [`storage`](bugs/storage/README.md) | retention, erasure, and full, hung or damaged disks |
| [`cluster`](bugs/cluster/README.md) | membership, network partitions, lost disks and upgrades |
| [`stores`](bugs/stores/README.md) | tills, the outbox, gateways, publications and local copies |
| [`tools`](bugs/tools/README.md) | `rumordb load`, backups, drivers and connection pools |
| [`limits`](bugs/limits/README.md) | memory, timeouts, and the sizes of statements and of the catalog |
