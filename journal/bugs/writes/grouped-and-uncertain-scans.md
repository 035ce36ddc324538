# Open: grouped and uncertain scans hide lost updates, or list false ones

**Found by:** an independent test of the latest fixes (by a model). The causes come from reading the code, and no fix has been tried.

Most of these came with the rule that only a statement which has returned a row replaces its earlier query. That rule stays, because it closed losses with more ordinary triggers.

- `classify_accesses` takes a scan below an aggregate as returning no value, although a group key does. The next scan becomes the source, and a lost update is not listed.
- `list_candidate_selections` yields the exact query first, and only that one is compared. So a value that returns to that of an earlier lookup hides one that an uncertain scan has shown.
- `returns_each_row` is false for `UNION`, `GROUP BY`, `DISTINCT ON` and `MATERIALIZED`, so the first such scan stays the source of false conflicts.
- `TrailingQueries::has_later_query` ignores the condition of a scan.
- `convert_copied_row` neither casts values nor supplies the default of an added column.
- `is_checked_insert` uses the cut of an earlier lookup, so an equal upsert is a false `skipped_insert`.

**Tests.** `writes/test_grouped_and_uncertain_scans.py`, `writes/test_queries_of_other_rows.py`, `writes/test_false_conflicts_after_copies.py`.
