# Bugs: catalog

These entries cover DDL beside other sessions, renames, reloads and privileges.

- [pg_dump wrote a state that never existed](catalog-query-ignores-cut.md)
- [The cleanup of a staging table removed the published one](cleanup-of-a-published-table.md)
- [A change of a column's type removed its conflicts](conflicts-of-a-dropped-column.md)
- [TRUNCATE and DROP TABLE removed the table's conflicts](conflicts-removed-by-a-reload.md)
- [A session token silently omitted DDL](ddl-omitted-from-token.md)
- [A default that precedes its added column is lost](default-before-an-added-column.md)
- [A value equal to the default was lost beside DROP COLUMN](default-beside-a-dropped-column.md)
- [ALTER TABLE leaves the wrong default of a replaced column](default-of-a-replaced-column.md)
- [A transaction combined new definitions with old rows](definitions-newer-than-cut.md)
- [A `DELETE` from a staging table emptied the published one](deletion-from-a-published-table.md)
- [A division showed the numbers of the rows that a view hides](division-passed-the-barrier-of-a-view.md)
- [Two loads with random keys added up without a conflict](doubled-load-with-random-keys.md)
- [Two first loads with `DEFAULT now()` in the key add up without a conflict](doubled-load-with-time-keys.md)
- [A reload script without a transaction doubled its rows](doubled-reload-script.md)
- [Two runs of one load left the rows of both](doubled-reload.md)
- [A `DROP` conflicts with the rename of its own session](drop-conflicts-with-own-rename.md)
- [A transaction that created and dropped a table dropped that of another client](drop-of-an-uncommitted-table.md)
- [A value that was concurrent with DROP COLUMN and TRUNCATE was in no conflict](dropped-column-of-truncated-table.md)
- [Two runs of ADD COLUMN ... DEFAULT now() added two columns](equal-columns-with-a-time.md)
- [A first grant is refused after a revocation](first-grant-refused-after-a-revocation.md)
- [A transaction kept the catalog of its first DDL](frozen-transaction-catalog.md)
- [The guards of rotations, reload scripts and key changes have gaps](gaps-of-the-rotation-guards.md)
- [A repeated privilege script locks its roles out](grant-refused-after-its-revocation.md)
- [Many privileges take a node past its memory limit](grants-exceed-the-memory-limit.md)
- [An index and a table kept one name after a heal](index-and-table-with-one-name.md)
- [An invoker view inside another view read with the outer owner's privileges](invoker-view-inside-a-view.md)
- [A job's own `UPDATE` of the renamed table turns off the listing of late rows](late-row-after-an-update-of-the-job.md)
- [A `DELETE` and a later `DROP` both list a late row](late-row-listed-twice.md)
- [A `TRUNCATE` beside a second rename loses a late row](late-row-of-a-reused-table.md)
- [Late rows beyond 8 MiB cause conflicts in other tables](late-rows-lower-the-cut-of-other-tables.md)
- [Late rows of a renamed table were lost, and other rows were listed with them](late-rows-lower-the-read-cut.md)
- [A late writer conflicts with a value that it has read](late-writer-conflicts-with-its-read.md)
- [The conflict of a deleted late row never expires](listed-late-rows-never-expire.md)
- [A role could take a name in a schema that it cannot use](name-of-another-schema.md)
- [One revoked privilege exempts a large grant](one-revocation-exempts-a-large-grant.md)
- [ALTER VIEW with options fails with the wrong code](options-in-alter-view.md)
- [The actions of one `ALTER TABLE` run in another order than in PostgreSQL](order-of-alter-table-actions.md)
- [A cursor outlived its privileges, and a default could signal connections](privileges-of-cursors-and-defaults.md)
- [A query of a renamed table counted as its copy](query-counts-as-a-copy.md)
- [A reload forgot its DROP](reload-forgets-its-drop.md)
- [A removal lists the rows that its own session has inserted after a late write](removal-lists-rows-after-a-late-write.md)
- [A removal lists visible rows of a table that an earlier release has renamed](rename-of-an-earlier-release-lists-rows.md)
- [A rotation fails beside deletions from its table](rotation-counts-as-a-publication.md)
- [A rotation on separate connections loses rows without any fault](rotation-on-separate-connections.md)
- [A row that committed after a table rotation was lost](row-after-a-rotation.md)
- [Tokens and passwords appeared in the query history](secrets-in-query-history.md)
- [A setup script discards the concurrent rows of a table with `DEFAULT now()` in its key](setup-script-with-a-time-key.md)
- [A transaction ignored what had happened to a table equal to its own new one](shared-id-of-new-table.md)
- [A late row is lost if one commit has renamed two tables](shared-name-marker.md)
- [Simultaneous reloads kept the rows of both](simultaneous-reloads-add-up.md)
- [A statement between a copy and the removal hides a late row](statement-between-a-copy-and-its-removal.md)
- [A write under the new name of a table counts as a late one](timely-write-counts-as-late.md)
- [A transaction wrote to an old table and a new one](transaction-spans-a-swap.md)
- [A reload that truncates its new table commits no rows](truncate-of-a-reloaded-table.md)
- [An upsert beside a `TRUNCATE` was listed without its assigned values](upsert-beside-truncate.md)
- [Wrong values from shortcuts of the binder](values-from-planning-shortcuts.md)
- [The reader of a view could read the rows that it hides](view-barrier.md)
- [A removal misjudged the writes from before a rename](visibility-time-of-a-rename.md)
- [Inserts failed beside a dropped column, or spanned a table swap](writes-beside-unrelated-ddl.md)
- [Writes during an open TRUNCATE or DROP vanished without a conflict](writes-during-open-truncate.md)
- [The audit log held a password that was given as a name](audit-log-held-a-password.md)
- [The audit log omitted denials and large deletions of conflicts, and recorded a refused `VACUUM`](audit-log-omitted-events.md)
- [A table copy undid concurrent DDL, and turned concurrent writes into conflicts](change-of-a-copied-table.md)
- [A column that was added after the cut failed a query](column-after-the-cut-fails-a-query.md)
- [A column name was parsed as SQL, and read the tables below a view](column-name-was-parsed-as-sql.md)
- [A table copy discarded the conflicts of its transaction's earlier writes](copy-discards-own-conflicts.md)
- [`CREATE TABLE` and a copying `ALTER TABLE` destroyed an equal table](copy-of-a-new-table.md)
- [A cursor outlived a change of the owner, and a portal its role](cursor-outlived-its-privilege.md)
- [Behind a pool, an earlier `DROP TABLE` made an append replace the table](drop-of-another-client-of-a-pool.md)
- [A function below a view read a built-in table or the recycle bin](function-below-a-view-read-other-tables.md)
- [A staged first load removed the rows of an equal table](staged-first-load-replaces-rows.md)
- [The `DROP` of a rotated table did not list its staged late rows](staged-rows-are-never-late.md)
- [After a rename, the rows of `VACUUM FULL` counted as late writes](vacuum-full-counts-as-late.md)
- [A copy that commits just before a crash removes the writes of the outage](crash-during-the-commit-of-a-copy.md)
- [A hung disk or a pause of the copying node turned inserts into conflicts](hung-disk-during-the-commit-of-a-copy.md)
- [A cursor returned rows to the former owner of a dropped table](cursor-of-a-dropped-table.md)
- [`CREATE INDEX` without a name failed after a table rotation](generated-index-name-in-use.md)
- [A column name with two quotes made every backup fail](quotes-in-formatted-definitions.md)
- [A replaced function or view added `now()` to a materialized view](replacement-below-a-materialized-view.md)
- [Faults of other nodes failed a first load, or hid a copy from its own node](faults-of-other-nodes-behind-a-fence.md)
- [A first load committed behind a replaced fence that a node had missed](incomplete-replacement-of-a-fence.md)
