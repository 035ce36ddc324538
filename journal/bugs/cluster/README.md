# Bugs: cluster

These entries cover membership, network partitions, lost disks and upgrades.

- [An absent policy overrides the later policy of an older node](absent-policy-overrides-a-later-one.md)
- [Commands waited for a drain that could not proceed](blocked-drain.md)
- [A session that alternated between regions froze visibility after a heal](chain-across-a-partition.md)
- [An overloaded cluster stayed saturated after its clients had stopped](collapse-under-writes.md)
- [Commits waited for over 30 s behind a slow uplink](commits-wait-behind-a-slow-uplink.md)
- [A dead node with old certificates acknowledged writes](dead-node-after-a-rotation.md)
- [Open: a deleted conflict returns after an upgrade](deleted-conflict-returns-after-an-upgrade.md)
- [Drained nodes on erased disks formed an empty cluster](drained-nodes-on-erased-disks.md)
- [A DROP loses the rows that the rename of an older node could not see](drop-after-a-rename-of-an-older-node.md)
- [The earlier disk of a drained node was never imported](earlier-disk-of-a-drained-node.md)
- [An earlier reload at an upgraded node beats a later one at an older node](earlier-reload-wins-during-upgrade.md)
- [A node on an empty disk took its catalog for the database's](empty-catalog-of-a-replaced-disk.md)
- [A majority of replaced disks took itself for a new cluster](empty-catalog-of-a-replaced-majority.md)
- [`system.tables` was empty at a replaced majority](empty-system-tables-of-a-replaced-majority.md)
- [Two added nodes got one id](equal-ids-of-added-nodes.md)
- [Older nodes expired the rows that upgraded ones had refreshed](expiry-during-an-upgrade.md)
- [`replica export` omitted the records behind a damaged one](export-of-a-damaged-log.md)
- [A single node that lost its disk while it grew blocked the cluster](growth-after-disk-loss.md)
- [Half of a void transaction applied](half-of-a-void-transaction.md)
- [The heal of a region cut collapses 300 full nodes](heal-collapses-at-full-size.md)
- [A query fails late behind flapping links](late-failure-behind-flapping-links.md)
- [A query of `system.conflicts` failed only after 15 s](late-failure-of-conflict-queries.md)
- [One broken link allowed `--dead` and blocked a drain](layout-change-behind-one-link.md)
- [Limits of lost disks that remain](limits-of-lost-disks.md)
- [A new node does not start on the host of a drained one](new-node-on-a-drained-host.md)
- [One node ran on two machines](node-in-two-processes.md)
- [A node that returned into a region cut failed the queries of its region](node-returns-into-a-region-cut.md)
- [Older nodes refused every token of an upgraded node (open)](old-roles-in-a-token.md)
- [Nodes on empty disks with an outdated `node.toml` answered like a new cluster](outdated-nodes-form-a-new-cluster.md)
- [A session conflicts with its own writes during an upgrade](own-writes-conflict-during-an-upgrade.md)
- [A start right after SIGKILL found its ports in use](ports-of-a-killed-process.md)
- [A load that a rename publishes during an outage counts as late](published-load-counts-as-late.md)
- [`/ready` preceded the second copy](ready-before-second-copy.md)
- [A replaced disk recovers for as long as a backlog is unreachable](recovery-waits-for-an-unreachable-backlog.md)
- [A large pull was repeated every 10 s](repeated-large-pull.md)
- [A large push over a slow link was repeated until memory ran out](repeated-large-push.md)
- [`/ready` of a replaced disk stayed 503 for a whole partition](replaced-mirror-stays-unready.md)
- [A replica that reached none of its peers never caught up](replica-behind-a-partial-partition.md)
- [The replicas of a dead node were never read](replicas-of-a-dead-node.md)
- [The copy of a row from an upgrade survives an erasure (open)](row-copy-survives-erasure.md)
- [The sealed commits on an intact disk never applied](sealed-commits-of-a-dead-node.md)
- [A connected node acknowledged with one copy](single-copy-beside-slow-mirrors.md)
- [A pool's first insert after an isolation took 1.47 s](slow-first-insert-of-a-pool.md)
- [A second drain took 11 s to reach other nodes](slow-spread-of-a-drain.md)
- [A stopping peer failed queries of `system.replicas`](stopping-peer-fails-system-query.md)
- [Grants, policies and alterations lost without a conflict](unlisted-overridden-ddl.md)
- [A returned dead node did not reach the cluster](unreachable-dead-node.md)
- [The drop of any table makes an older node's creations reloads](unrelated-drop-makes-a-creation-a-reload.md)
- [Formats had changed without a new version](unversioned-formats.md)
- [An upgrade applies a policy that a concurrent creation has overridden](upgrade-applies-an-overridden-policy.md)
- [An upgrade removes a retention policy that was in force](upgrade-removes-a-policy.md)
- [Replicas diverge if older nodes discard an upsert during an upgrade](upsert-expiry-during-upgrade.md)
- [A value that a void commit had hidden was overwritten without a conflict](value-hidden-by-a-void-commit.md)
- [A session was not told of a void commit](void-commit-omitted-from-token.md)
- [A void expiry left replicas unreadable](void-expiry.md)
- [Removing dead nodes lost the `lost_commit` conflicts](void-rows-after-dead-removal.md)
- [A valid write vanished with the DDL that it depended on](write-after-void-ddl.md)
- [A write by key waited 30 s for a commit that was lost with a disk](write-waits-for-a-lost-commit.md)
- [One old label made a region's blocks stale](old-label-at-a-relay.md)
- [Restarts during a long region cut cost quadratic time](restarts-during-a-long-cut.md)
- [Waits for visibility occupied the nodes that they waited for](visibility-requests-on-300-machines.md)
- [A node that was catching up used an old catalog](catalog-behind-a-backlog.md)
- [A replica listed conflicts without the seals of the cut](conflicts-without-the-seals-of-the-cut.md)
- [`remove-node --dead` gave up the last complete replica](dead-removal-of-the-last-replica.md)
- [A commit that missed its remote mirror never got a remote copy](missing-remote-copies-were-never-made.md)
- [`mirror = "near"` released commits that only one region had](near-mirror-releases-regional-commits.md)
- [`system.tables` counted the rows of a recovering replica](partial-row-count-of-a-recovering-replica.md)
- [A region's loss destroyed writes while its second node was joining](region-loss-beside-a-joining-node.md)
- [Nodes that swapped their addresses did not rejoin](swapped-addresses.md)
- [The token after a commit kept only one of its void commits](token-kept-one-void-commit.md)
- [A node that was added and not started counted as a failed one](unstarted-node-counted-as-down.md)
- [Four ways to lose a value that a void commit had hidden](values-hidden-by-void-commits.md)
- [A bulk load did not wait for its second replica](load-outran-its-second-replica.md)
- [A client missed its write that a new node had mirrored behind a network partition](new-node-behind-a-partition.md)
- [After a restart beside an unstarted node, queries with `max_staleness` fail](restart-beside-an-unstarted-node.md)
- [`system.tables` at a lagging node reported a partial count](table-sizes-at-a-lagging-node.md)
- [During the upgrade from 0.2.0, `CREATE INDEX` made other clients' tokens invalid](token-with-a-built-index.md)
- [After the upgrade from 0.2.0, a view over `system.nodes` returned other columns](view-over-a-grown-system-table.md)
- [A test of a dead coordinator timed out before its fault](shuffle-task-missed-its-gate.md)
- [A shared execution gave a session a cut that its node could not read](delegate-returns-an-unreadable-cut.md)
- [A repeated query waited 30 s for a delegate that received only small packets](delegate-that-receives-only-probes.md)
- [A node on a new disk used the conflict rules of the previous release](new-disk-uses-earlier-rules.md)
- [A node of the previous release joined an upgraded cluster, and conflicts disappeared](previous-release-joins-after-an-upgrade.md)
- [Two nodes with an outdated layout completed an upgrade early](two-outdated-nodes-complete-an-upgrade.md)
- [The store threads of a test died without failing it](store-threads-of-a-test-died-unnoticed.md)
