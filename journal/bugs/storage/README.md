# Bugs: storage

These entries cover retention, erasure, and full, hung or damaged disks.

- [Added nodes let a minority expire rows](added-nodes-give-a-minority-expiries.md)
- [The bound of a former retention column removed current rows](bound-of-a-former-retention-column.md)
- [An erasure gave a conflict the id of another](conflict-id-after-erasure.md)
- [An unrelated expiry removes the conflict of an erased row](conflict-lost-after-erasure.md)
- [The copies of late rows exceed the reserve of a full disk](copies-of-late-rows-exceed-the-reserve.md)
- [One damaged log frame lost all later commits of a cut-off node](damaged-frame-voids-its-successors.md)
- [A damaged `identity.json` stopped a node](damaged-identity.md)
- [A node with a hung disk could not follow DDL](ddl-beside-a-hung-disk.md)
- [Deleted index files stayed open](deleted-index-files-stayed-open.md)
- [Deleted keys stay, and a losing insert outlives the winner (not fixed)](deleted-keys-stay.md)
- [New rows vanish after a former retention column is dropped](dropped-retention-column.md)
- [An erasure beside a rename lost rows silently](erasure-beside-a-rename.md)
- [An erasure lists a row that never existed](erasure-lists-the-values-of-an-upsert.md)
- [An erased text stayed in the dimension cache, and entered new views](erased-texts-in-caches.md)
- [A VACUUM lists the lost update of an expired row again](expired-conflict-returns-with-vacuum.md)
- [An expiry with a new bound and an old cut](expiry-at-an-old-cut.md)
- [A failed transaction kept dropped rows on disk](failed-transaction-keeps-rows.md)
- [A forced purge loses the rows that a cut-off node has published by a rename (partly fixed)](forced-purge-beside-a-rename.md)
- [An insert that has lost to an expired row takes effect after a forced purge (open)](lost-insert-after-a-forced-purge.md)
- [One full disk stops all expiry](full-disk-stops-expiry.md)
- [One hung disk blocked `wait_until_visible` at every node](hung-disk-blocks-visibility-wait.md)
- [One hung disk stalled queries for 120 s](hung-disk-stalls-reads.md)
- [A node with a hung disk stayed ready](hung-disk-stays-ready.md)
- [One hung disk stopped all expiry](hung-disk-stops-expiry.md)
- [An insert over an irreparable row hides its node's later writes](insert-over-an-irreparable-row.md)
- [An insert yields to an expired row](insert-yields-to-expired-row.md)
- [An upsert at a cut-off node replaces an expired row without a conflict (partly fixed)](late-upsert-has-no-conflict.md)
- [The maintenance saved an erased value again](maintenance-saved-an-erased-literal.md)
- [The order of the keys in `lost_values` depends on the replica](order-of-lost-values.md)
- [A pause of 5 s failed an open transaction](paused-transaction-loses-its-cut.md)
- [The policy of one of two equal creations expired the rows of the other](policy-of-a-concurrent-create-table.md)
- [A query of a replicated table failed when its node started a repair](query-at-the-start-of-a-repair.md)
- [VACUUM failed on a damaged page of one replica](vacuum-met-a-damaged-page.md)
- [A node that missed an erasure fails queries while it catches up](query-refused-after-missed-erasure.md)
- [One irreparable segment stopped the repair of all others](repair-stops-at-one-segment.md)
- [The recycle bin lost a table while logs awaited their removal](recycle-bin-purged-for-transient-files.md)
- [Replicas that were damaged in different pages stayed unreadable](replicas-damaged-in-different-pages.md)
- [A node with a hung disk could not scan a replicated table](replicated-table-on-a-hung-disk.md)
- [Replication filled a disk, which then no statement could free](replication-fills-disk.md)
- [The reused key of an expired row](reused-expired-key.md)
- [The test of saved aggregates failed now and then](saved-aggregates-test-failed-now-and-then.md)
- [A shorter retention policy beats a concurrent longer one](shorter-policy-wins.md)
- [One failed disk made system.replicas fail at all nodes](system-replicas-with-a-failed-disk.md)
- [An open transaction lost a dropped table after a minute](transaction-loses-a-dropped-table.md)
- [A wrong manifest gives a key two current rows](two-current-rows-in-a-manifest.md)
- [An erasure kept a conflict whose write a later deletion had seen](unseen-write-kept-after-a-void-read.md)
- [`VACUUM` leaves the deleted values of a discarded table in the logs](vacuum-after-a-discarded-table.md)
- [VACUUM does not return after many dropped tables](vacuum-after-many-dropped-tables.md)
- [VACUUM does not return beside frequent expiries](vacuum-beside-frequent-expiries.md)
- [VACUUM warns beside steady inserts on a small disk](vacuum-beside-inserts-on-a-small-disk.md)
- [An ordinary merge used the disk reserve](merge-used-the-reserve.md)
- [VACUUM fills a disk with copies of expired rows](vacuum-copies-expired-rows.md)
- [`VACUUM` takes the answer of an added node for that of an unreachable one](vacuum-counts-an-added-node.md)
- [VACUUM fails while reclamation pauses](vacuum-during-a-pause-of-reclamation.md)
- [VACUUM lists the values of a resent and deleted row](vacuum-lists-a-resent-insert.md)
- [`VACUUM` never returns](vacuum-never-returns.md)
- [`VACUUM` omits deletions without a warning](vacuum-omits-deletions.md)
- [VACUUM returned while a dropped temporary table was on disk](vacuum-omits-temporary-tables.md)
- [A `VACUUM` returns a row of a reused key after an expiry](vacuum-returns-a-row-of-a-reused-key.md)
- [The timeouts of a `VACUUM` add up to over 30 s](vacuum-timeouts-add-up.md)
- [`blocks_purge` omitted the node that had blocked a `VACUUM`](blocked-vacuum-named-no-node.md)
- [The bound of a former retention column hid later inserts](concurrent-bound-of-another-column.md)
- [Expired rows returned with a table copy](copy-lacks-the-retention-bound.md)
- [Damage at the end of all commit logs made replicated commits void](damaged-ends-of-all-commit-logs.md)
- [Three replicas with damaged manifests were not combined](damaged-manifests-of-all-replicas.md)
- [One damaged record discarded the rest of a storage log](damaged-records-of-storage-logs.md)
- [The jumping clock of one node purged the recycle bin](one-clock-purges-the-recycle-bin.md)
- [A scan of a replicated table did not move to another node](replicated-table-at-a-failing-disk.md)
- [Truncations of a small table purged a large one from the recycle bin](small-tables-evict-a-large-one.md)
- [One flipped bit in a spill file changed a sum, or ended the node](spill-files-had-no-checksums.md)
- [One flipped bit stopped a cluster of one node](single-node-with-a-flipped-bit.md)
- [One slow clock emptied the recycle bin if another node was down](slow-clock-started-the-recycle-period.md)
- [An erasure destroyed a lost assignment that increments had followed](erased-assignment-before-increments.md)
- [VACUUM fills a small disk while another table has expired rows](vacuum-needs-space-of-another-table.md)
- [VACUUM returned with a warning on a saturated core](vacuum-on-a-saturated-core.md)
- [A repeated join waited for a hung disk](slope-file-on-a-hung-disk.md)
- [An erasure missed the writes of a dead node that returned](erasure-before-a-dead-node-returns.md)
