# Bugs: stores

These entries cover tills, the outbox, gateways, publications and local copies.

- [One till's edit destroyed another till's concurrent insert](batch-hides-a-concurrent-insert.md)
- [A batch that grew at the gateway blocked the outbox](batch-outgrows-its-gateway.md)
- [A till's transaction missed acknowledged writes after a catalog query](catalog-query-fixes-a-cut-without-the-outbox.md)
- [`rumordb.changes` is wrong after a rename, or after the transaction's own `TRUNCATE`](changes-of-a-renamed-table.md)
- [The gateway rejected a sale that was valid in its till's time zone](check-in-another-time-zone.md)
- [After a restore with the same keys, stores never forward again](cut-of-a-former-cluster.md)
- [The local copy kept or omitted a damaged entry silently](damaged-entry-in-the-local-copy.md)
- [One damaged bit in `local_copy.state` stopped an offline store](damaged-state-file.md)
- [Open: a store's deletion can remove another store's concurrent row](deletion-reaches-another-stores-row.md)
- [The gateway discarded a store's deletion that found no row](deletion-without-a-row-is-discarded.md)
- [A store overwrote a row outside its time filter without a conflict](edit-of-a-row-outside-the-local-copy.md)
- [A store without its local copy answered from empty tables](empty-answer-without-a-local-copy.md)
- [A local copy never loads if its rows exceed the gateway's query memory](feed-joins-all-rows-in-memory.md)
- [A filter changes its meaning with the gateway's functions, columns and time zone](filter-is-bound-at-each-use.md)
- [A gateway that had missed DDL wrote a later sale into the former table](gateway-that-missed-ddl.md)
- [A batch that a stalled link delivered late applied again](late-batch-applies-again.md)
- [An ordinary role's late commit took a published name](late-commit-takes-a-published-name.md)
- [An offline store failed all queries after an edit of wide rows](local-commit-exceeds-its-limit.md)
- [A lost update across two transactions of a till was not listed](lost-update-at-a-till.md)
- [An ordinary role can own the schema of the stores](ordinary-role-owns-the-store-schema.md)
- [A publication loses its table after a swap, a compatibility view or a restore](publication-loses-its-table.md)
- [A rename returned a publication to a long-archived table](rename-after-a-replacement.md)
- [The SQL of a rejected transaction replaced a row](repeated-rejection-replaces-a-row.md)
- [A restored cluster does not tell which sales it lacks](restored-cluster-hides-its-gap.md)
- [After a restore, an offline store's value lands in the wrong column](restored-columns-match-by-name.md)
- [The local copy ignored edits after a restore of only the outbox](restored-outbox-beside-a-newer-copy.md)
- [After a restore with the same keys, a store's transactions apply twice](restored-receipt-counts-as-void.md)
- [A job that renamed, copied and dropped a table lost the stores' sales](sale-is-no-late-write.md)
- [A store that stalls during a reload blocks each change of the layout](stalled-reload-blocks-layout-change.md)
- [The role of a store can evaluate SQL expressions](store-role-evaluates-expressions.md)
- [A pending sale lands in the wrong column of a table that has taken the name](successor-matches-a-reused-column-name.md)
- [A late sale is rejected if the filter reads the time below `OR`, in a function or in a literal](time-condition-found-by-name.md)
- [A local copy keeps a row for a day after its time filter excludes it](time-filter-lags-a-day.md)
- [Two gateways across a network partition decide one transaction differently](two-gateways-decide-one-transaction.md)
- [A read error in one outbox file stopped a store](unreadable-outbox-file.md)
- [Temporary tables of other clients blocked a store with a refused transaction](unrelated-ddl-postpones-a-rejection.md)
- [A store updates another store's row unless the filter is `integer_column = current_store()`](update-reaches-another-stores-row.md)
- [A store acknowledged a date that it could not read or forward](value-without-a-readable-text-form.md)
- [Sales and filters reached the wrong column after a swap](columns-of-a-swapped-table.md)
- [A copy of a renamed table lists the stores' sales as late writes](copy-lists-late-sales.md)
- [A cut-off gateway takes no sale without a replica of the store's receipts](cut-off-gateway-without-receipts.md)
- [A damaged log of the local copy hid edits, or kept a store from starting](damaged-logs-of-the-local-copy.md)
- [A till's edit failed with 40001 while the local copy was reloaded](edit-that-spans-a-reload.md)
- [A restored cluster listed no gap for a store whose disk was replaced](gap-behind-a-former-outbox.md)
- [The lost end of the last outbox file was not reported](lost-end-of-the-outbox.md)
- [A store's later sale can be visible before an earlier one after the loss of a disk](order-after-an-old-disk.md)
- [An ordinary role's table can replace a renamed published table](ordinary-role-takes-a-published-name.md)
- [A gateway of the previous release rejected the sales of a renamed table](published-name-during-an-upgrade.md)
- [An unrelated table became published through an intermediate name](reuse-of-an-intermediate-name.md)
- [A row stayed in a local copy after its short time range](short-time-range-in-a-filter.md)
- [An update of over 1,024 owners reached another store's concurrent row](update-with-many-owners.md)
- [A zeroed last file of the outbox lost its sales without a report](zeroed-last-outbox-file.md)
- [Any role could replace a renamed published table](any-role-takes-a-published-name.md)
- [A concurrent `CREATE TABLE` became the successor of a published table](concurrent-creation-became-a-successor.md)
- [The sales in a deleted last outbox file were lost without a rejection](missing-last-outbox-file.md)
- [A scratch table kept a publication after it gave up the published name](scratch-table-kept-a-published-name.md)
- [An intermediate state of a commit chose the successor of a published table](successor-chosen-within-a-commit.md)
- [Equal inserts after a read counted once at stores](equal-inserts-of-stores-count-once.md)
- [A till's upsert undid a deletion without a conflict](upsert-over-an-unread-deletion.md)
- [Stores stopped after a column was renamed between two copies](column-renamed-between-two-copies.md)
- [The second copy of a sale restored its deleted row](second-copy-restores-a-deleted-row.md)
- [A connected store kept a local copy with a damaged page](damaged-page-of-the-local-copy.md)
- [A restore into the same cluster listed no gap](gap-after-a-restore-in-place.md)
- [A restored cluster listed a gap for sales that their store still had](gap-names-retained-sales.md)
