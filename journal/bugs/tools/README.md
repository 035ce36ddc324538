# Bugs: tools

These entries cover `rumordb load`, backups, drivers and connection pools.

- [A chunk that the loader had given up committed after the load](abandoned-chunk.md)
- [An Arrow COPY stored values outside their types](arrow-copy-out-of-range.md)
- [A backup failed if all three nodes that held its cut restarted](backup-after-three-restarts.md)
- [The files of one backup took each other's memory](backup-competes-with-itself.md)
- [A backup left no memory for statements](backup-fills-the-memory-pool.md)
- [The first release restored a newer backup wrongly](backup-format-version.md)
- [A restart of one node released a backup's cut](backup-loses-its-cut.md)
- [A backup of large values passed the memory limit](backup-of-large-values.md)
- [A backup could not start again after a void commit](backup-restart-after-a-void-commit.md)
- [A backup that started again could take an earlier cut](backup-restarts-at-an-earlier-cut.md)
- [The checker rejected a valid `dropped_table` conflict](checker-rejects-a-dropped-table-conflict.md)
- [A file with only some columns cannot be loaded](chunks-ignore-omitted-columns.md)
- [Uneven or repeated long values could not be loaded or restored](chunks-larger-than-their-weight.md)
- [`CREATE TABLE AS` rounded later rows, or refused its own](computed-column-types.md)
- [COPY stored other rows than PostgreSQL](copy-end-marker.md)
- [A file without a header was split at the wrong delimiter](delimiter-without-header.md)
- [pg_dump dropped the column list of a view](dumped-view-column-list.md)
- [A dumped view had the parser's internal form of a clause](dumped-view-with-markers.md)
- [A file that was replaced during a load was read with its old header](file-replaced-during-a-load.md)
- [A load stored a column that --ignore-column named](ignored-column-is-loaded.md)
- [A load or restore reported chunks whose commit was refused](ignored-commit-of-a-chunk.md)
- [`--ignore-column` drops a field that names a column exactly](ignored-name-hides-a-column.md)
- [The catalog omits the direction of an index](index-direction-is-discarded.md)
- [An updatable result set of JDBC fails with a syntax error](jdbc-update-row.md)
- [A load in the first seconds of a partition did not end](load-at-the-start-of-a-partition.md)
- [The loader swapped the day and the month of the dates in a JSON array](load-converted-array-elements-twice.md)
- [The loader silently dropped an offset, a field and a NULL](load-drops-parts-of-values.md)
- [The loader ignored a decimal separator in JSON strings, and the range index of pandas](load-ignored-a-separator-and-an-index.md)
- [The loader ignored the options of its connection string](load-ignores-connection-options.md)
- [A load sent rows to the table that a lagging node still knew](load-into-outdated-table.md)
- [A load wrote a table outside its search_path](load-outside-its-search-path.md)
- [A load stored rows twice in a table with DISTRIBUTED BY and no primary key](load-repeats-rows-with-hidden-key.md)
- [A load rounded a float that lies between two shortest texts](load-rounds-a-tied-float.md)
- [The loader rounded intervals and replaced invalid UTF-16](load-rounds-intervals.md)
- [A load silently truncated trailing spaces](load-truncates-trailing-spaces.md)
- [A load waits for the heal if its role has a deferred write](load-waits-for-heal-after-deferred-write.md)
- [A client missed its own DDL at a node that was catching up](own-ddl-at-lagging-node.md)
- [The loader refused a Parquet list of timestamps in nanoseconds](parquet-list-of-nanoseconds.md)
- [A Parquet timestamp lost its zone if the writer had converted its unit](parquet-time-zone.md)
- [Parquet values changed on their way through text](parquet-values-through-text.md)
- [A load of some columns dropped a repeated key without a conflict](partial-load-drops-a-repeated-key.md)
- [A price list erased columns of rows that its node had not seen](partial-load-into-empty-table.md)
- [A price list of a role without UPDATE changed nothing](partial-load-without-update.md)
- [A cut-off node refused a price list](price-list-in-a-partition.md)
- [`pg_dump --table` failed with a syntax error](qualified-operator-before-any.md)
- [Snapshots and exports of quotients](quotients-exceed-stored-types.md)
- [A resent insert empties the values of a restored row](resent-part-of-a-restored-row.md)
- [A backup could not be restored after concurrent DDL](restore-after-concurrent-ddl.md)
- [A restore through a node of release 0.3.0 dropped all conflicts](restore-at-an-earlier-node.md)
- [A restore during a partition exposed half of a table](restore-during-a-partition.md)
- [A backup with a grown row cannot be restored](restore-of-a-grown-row.md)
- [A backup with many comments could not be restored](restore-of-a-large-catalog.md)
- [A backup with an infinite TIMESTAMPTZ could not be restored](restore-of-infinite-timestamptz.md)
- [A restore turned the view of a dropped role into an invoker's view](restored-view-of-a-dropped-owner.md)
- [A load that stopped reported rows that were not visible yet](stopped-load-hides-its-rows.md)
- [The tools discarded the server's notices](tools-discard-notices.md)
- [A driver's cached `FETCH` skipped the first rows of a redeclared cursor](cached-fetch-skipped-rows.md)
- [Behind a load balancer, most cancel requests were ignored](cancel-request-at-another-node.md)
- [A restore does not load `system.conflicts`](restore-omits-conflicts.md)
- [SQLAlchemy, ADBC and DuckDB misread array types](array-types-of-drivers.md)
- [An Arrow `COPY` stored wrong values for two rare types, and refused a third](arrow-copy-of-rare-types.md)
- [The load driver exited without its record when a node died](driver-lost-its-record.md)
- [After a power loss, a finished export was incomplete again](export-incomplete-after-a-power-loss.md)
- [One refused table emptied all later tables of the documented import](import-continues-in-copy-data.md)
- [An incremental backup under a reused name deleted its own files](incremental-backup-with-a-reused-name.md)
- [A partition directory of a Delta table was loaded with its deleted rows](load-below-a-refused-directory.md)
- [A load silently changed or dropped four kinds of value](load-changes-values-silently.md)
- [A load overwrote a row of a table outside its role's search path](load-ignores-the-search-path-of-its-role.md)
- [One load of two partial files lost the values of one](load-of-files-with-different-columns.md)
- [A load took the file with a required column too late](load-order-ignored-required-columns.md)
- [A load took quadratic time in the number of tables](load-searched-all-tables.md)
- [A restore mixed two backups](restore-mixes-two-backups.md)
- [A large conflict stopped a restore, and restored conflicts outlive their rows](restored-conflicts-have-no-row.md)
- [An undecodable Parquet page stopped a load after it had committed rows](undecodable-parquet-page.md)
- [`rumordb load` read the JSON object `{}` as an empty array](json-object-loaded-as-an-array.md)
- [`rumordb load` removed U+FEFF from the first value of each CSV block](load-strips-a-mark-from-values.md)
- [Three storage tests failed after a stall of their node](storage-tests-fail-after-a-stall.md)
