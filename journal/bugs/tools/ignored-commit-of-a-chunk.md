# A load or restore reported chunks whose commit was refused

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** On a full disk, `rumordb load` printed "loaded 6000000 rows" and 3,200,000 were stored. A drain during a restore, and a commit
over the size limit, dropped chunks in the same way.

**Cause.** In the extended protocol the implicit transaction commits at `Sync`. The driver's `CopyInSink::finish` returns at the earlier
`CommandComplete` and discards the commit's error. The restore's own check added up the command tags.

**Fix.** Each `COPY` runs between `BEGIN` and `COMMIT`, and only the result of `COMMIT` counts. A restore ends each table with `count(*)` at
a cut that has all its commits. The history checker already used an explicit transaction. The test harness did not in three tests, and now
does; the conformance tests compare every answer with PostgreSQL, so they notice a dropped `COPY`.

**Cost.** One more round trip for each chunk, and one count for each restored table.

**Tests.** `test_load_onto_a_full_disk_does_not_report_success`, `test_load_during_a_drain_stores_every_row`,
`test_restore_during_a_drain_stores_every_row`, `test_load_of_some_columns_changes_every_row_or_fails`.
