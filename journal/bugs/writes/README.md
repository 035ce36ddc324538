# Bugs: writes

These entries cover upserts, increments, `RETURNING`, and missing or false conflicts.

- [A `count(*)` between a query and a write hid a lost update](aggregate-hid-lost-update.md)
- [An increment failed, or replaced others, if its amount exceeded the column's type](amount-exceeds-column-type.md)
- [A scan without the key hid a lost update if another row had an equal value](equal-value-of-another-row.md)
- [A large write took up to 90 times as long after aggregate queries of its connection](large-write-after-many-aggregates.md)
- [`VACUUM` listed an own computed value of a deleted row](own-computed-value-after-an-erasure.md)
- [A bulk insert conflicts with its connection's own deletion](bulk-insert-after-own-deletion.md)
- [A write without a read conflicted with its connection's own increment](conflict-with-own-increment.md)
- [The name of a primary key or UNIQUE constraint is discarded](constraint-name-is-discarded.md)
- [A deletion conflicted with a row that no query had selected](deletion-of-a-newer-row.md)
- [`VACUUM` keeps the own assignments of a connection that deletes after a lost update](erasure-after-earlier-read.md)
- [Replicas diverge after the expiry of an upsert](expired-upsert-divergence.md)
- [A scalar subquery in RETURNING causes a false conflict](false-conflict-after-returning-subquery.md)
- [A connection conflicts with its own computed value](false-conflict-in-another-column.md)
- [`RETURNING` causes false conflicts](false-conflicts-after-returning.md)
- [One lost update made the other writes of its commit conflicts](false-conflicts-beside-a-lost-update.md)
- [A recreated row conflicts with its own connection](false-conflicts-of-a-recreated-row.md)
- [`SET id = id` was refused](key-assigned-to-itself.md)
- [A change of a key merged two rows without a conflict](key-change-onto-equal-row.md)
- [A query after a write hid the write's conflict](later-query-hides-a-conflict.md)
- [The default of an omitted column is listed as a lost value](listed-defaults-of-upserts.md)
- [An insert at a node with a fast clock lists old deletions](listed-old-deletions-at-fast-clock.md)
- [A cut-off node lists its upserts of old keys](listed-upserts-of-old-keys.md)
- [A scan of other rows hid a lost update](lost-update-after-a-scan-of-other-rows.md)
- [A lost update was not listed after the connection's own computed write](lost-update-after-computed-write.md)
- [A lost update of a value from `RETURNING` was not listed](lost-update-of-a-returned-value.md)
- [A named argument in RETURNING fails beside FROM or USING](named-argument-in-joined-returning.md)
- [An update of several keys stored one UUID in all rows](one-uuid-for-all-rows.md)
- [`VACUUM` lists an own increment of a deleted row](own-increment-after-an-erasure.md)
- [A connection conflicted with two of its own increments after a `VACUUM`](own-increments-after-a-vacuum.md)
- [A row that a connection's upsert had inserted counted as another session's write](own-upsert-counts-as-another-write.md)
- [A column of a self-join in RETURNING counts for no column](previous-value-in-returning-self-join.md)
- [A subquery of RETURNING that scans the written table counts for no column](previous-value-in-returning-subquery.md)
- [An insert behind a hung disk undid a later deletion without a conflict](queued-insert-undoes-a-deletion.md)
- [The read tracking of idle connections took a node past its memory limit](read-tracking-outside-the-memory-limit.md)
- [An upsert counts an invisible insert as readable](readable-time-of-reordered-commits.md)
- [A recent scan is evicted before older ones](recent-scan-is-evicted.md)
- [A refresh beside `DROP COLUMN` was listed twice](refresh-beside-a-dropped-column.md)
- [Open: a transaction waits for each unreachable row after scans without keys](repeated-waits-after-scans.md)
- [Each resent insert of a moved row is a conflict](resent-insert-of-a-moved-row.md)
- [A value of another table in a `RETURNING` clause was no source of a later write](returned-value-of-another-table.md)
- [RETURNING fails for a table with a column named "row index"](returning-beside-row-index.md)
- [A cut-off node refuses a write by key that returns an expression](returning-expression-at-cut-off-node.md)
- [The retry of a rolled-back transaction hid a lost update](rolled-back-query-hid-lost-update.md)
- [An increment that could not read its row rounded or overflowed its amount](rounded-amount-of-an-increment.md)
- [Open: a scan's condition ignores the writes of its transaction](scan-condition-ignores-own-writes.md)
- [Open: scans of another table hide a lost update](scans-of-another-table-hide-a-lost-update.md)
- [A scan that returned no rows hid a lost update](scans-without-rows-hide-lost-updates.md)
- [A write from a row that was selected before a reload had no conflict](selection-before-a-reload.md)
- [A conditional update stores a skipped write for each absent key](skipped-writes-of-key-combinations.md)
- [Increments and keys depended on their spelling](spelling-of-increments.md)
- [A fast clock hides the conflict of an insert with a deletion](unlisted-deletion-at-fast-clock.md)
- [A lost update of a selected row was not listed](unlisted-lost-update.md)
- [Two lost updates of a value from `RETURNING` are not listed](unlisted-overwrite-of-a-returned-value.md)
- [A skipped conditional write of many keys is not listed (partly fixed)](unlisted-skipped-writes-of-long-lists.md)
- [The inserted values of a concurrent upsert were not listed](unlisted-upsert-values.md)
- [Open: some discarded values of upserts are not listed](unlisted-values-of-later-upserts.md)
- [An unambiguous SET id = id needs its rows](unqualified-key-assignment-reads.md)
- [Unselected rows were listed as conflicts beside a selected one](unselected-rows-conflict.md)
- [One new row of an upsert turned the increments of the others into assignments](upsert-beside-failing-row.md)
- [Concurrent upserts of a new key lost increments](upsert-of-a-new-key.md)
- [An upsert of a key that was selected as absent replaced a row silently](upsert-of-absent-selection.md)
- [`table.*` in a subquery of a write by key had only the key](wildcard-in-a-write-by-key.md)
- [A wildcard in a subquery of RETURNING counts for no column](wildcard-in-returning-subquery.md)
- [An `UPDATE` of a row at a single cut-off node left no trace](write-by-key-misses-a-cut-off-row.md)
- [A write by key skipped rows that a query showed](write-by-key-reads-stable-frontier.md)
- [Any error let a write proceed without its read](write-without-read-after-any-error.md)
- [Two MERGE statements that inserted equal rows counted once](equal-inserts-after-a-read.md)
- [An increment that met a concurrent NULL neither counted nor was listed](increment-discarded-by-null.md)
- [A large change of keys merged equal rows](large-key-change-merges-rows.md)
- [A large `UPDATE` of a constant panicked](large-update-of-a-constant.md)
- [A large write failed with `54000` on a connected cluster](large-write-beside-lagging-replicas.md)
- [A lost update across a table copy was not listed](lost-update-across-a-copy.md)
- [Limits of read tracking hid lost updates](read-tracking-forgot-queries.md)
- [A scan failed after its transaction had updated one column of many wide rows](scan-after-a-narrow-update.md)
- [A value was overwritten unlisted because its commit had no effect in the cut of its reader](seen-commit-without-an-effect.md)
- [A write by scan that misses its client's row at a cut-off node is not listed (open)](skipped-write-without-a-key.md)
- [A removal had "seen" staged rows that it could not read](staged-rows-count-as-seen.md)
- [A returned dead node adopted staged rows that were gone](staged-rows-of-a-dead-node.md)
- [Setting a token hid a lost update](token-ended-read-tracking.md)
- [Two statements that each fit failed at `COMMIT`](two-statements-exceed-a-commit.md)
- [An unread write overwrote another session's value without a conflict](unread-write-had-seen-its-origin.md)
- [An upsert listed neither its NULLs nor, at a cut-off node, any but the first unread row](upsert-discarded-nulls.md)
- [The condition of a `WHEN` clause ran on rows to which the clause does not apply](when-condition-ran-on-other-rows.md)
- [A write evaluated its `WITH` query for each reference, and `MERGE` its subqueries for each clause](with-query-ran-for-each-reference.md)
- [An old query made each deletion of its connection a conflict after an erasure](discarded-cut-prevents-erasure.md)
- [Equal inserts counted as a resend after most forms of a read](equal-inserts-after-other-queries.md)
- [A pool's client conflicts with its own writes on other connections (open)](false-conflicts-of-pools.md)
- [A query without the row replaced that row's query after an own write](sole-writer-conflicts-with-itself.md)
- [An own token or two increments hid an unread value at a cut-off node](unread-value-after-token-or-increments.md)
- [An increment of another row made a client conflict with its own insert](increment-of-another-row-made-a-conflict.md)
- [A deletion conflicted with an own upsert that could not read its row](deletion-conflicts-with-own-unread-upsert.md)
- [Equal upserts and `INSERT ... SELECT` statements counted once after a read](equal-upserts-after-a-read.md)
- [An inserted key made a scan of other rows its source](inserted-key-joined-an-earlier-scan.md)
- [A MERGE with a stored source failed on an increment by a subquery](merge-increment-with-a-stored-source.md)
- [Queries and own writes did not follow a table to its copy](queries-did-not-follow-a-copy.md)
- [A query after a write of its transaction was not the source of the next write](query-after-an-own-write-did-not-count.md)
- [A scan replaced the query of a row that was deleted at its cut](scan-counted-for-a-deleted-row.md)
- [A statement that showed no row of a table hid a lost update](statement-without-the-row-hid-lost-update.md)
- [A write was checked against only one of the queries that may have shown its value](grouped-and-uncertain-scans.md)
- [The limits of read tracking removed conflicts](read-tracking-limits-removed-conflicts.md)
- [A lost update is not listed after RETURNING, a reload, an increment and a copy](returned-value-after-a-reload-and-a-copy.md)
- [A value of `RETURNING` did not count after a `TRUNCATE` and a reload](returned-value-after-a-reload.md)
- [Lost updates of indirectly shown or assigned values were not listed](values-shown-indirectly.md)
- [A request at a paused node overwrote its client's later write without a conflict](request-in-the-socket-of-a-paused-node.md)
- [A test of unread upserts raced with the visibility of a commit](upsert-test-raced-with-visibility.md)
- [The tracking of indirect values listed false conflicts, and missed one](indirect-values-counted-too-widely.md)
- [A connection at a cut-off node conflicted with its own recent write](recent-unread-writes-were-evicted.md)
- [A lost update was not listed after a copy, an increment and a reload](reload-of-a-copy-with-moved-queries.md)
- [Five kinds of lost update are not listed (open)](untracked-sources-of-shown-values.md)
