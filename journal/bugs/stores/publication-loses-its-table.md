# A publication loses its table after a swap, a compatibility view or a restore

**Found by:** three independent tests (by models), of stores, of a retail chain's daily work, and of the operator's tools.

**Symptom.** After a rotation and a later rename, sales went silently into the archive table. After a rename with a view under the former name, or a restore of a renamed table,
all sales were rejected with `42P01` and the tills could not insert.

**Cause.** An entry was looked up by its name, and otherwise by the id that its table had at `CREATE PUBLICATION`. A swap outdates that id, a restore replaces it, and a view hid the second lookup.

**Fix.** The catalog derives a redirect from each rename, and removes it when a table takes the name. An entry follows the redirects, and ignores views. A backup stores the names that
redirect to each table. [The design](../../design/bound-publications.md) has the rejected options.

**Cost.** One map entry for each vacated name. The backup format is version 4. A backup of an earlier release has no redirects, so it still needs `ALTER PUBLICATION` for a renamed table.

**Test.** `test_store_sale_follows_the_rename_of_a_rotated_table`, `test_view_with_former_name_keeps_table_published` and `test_renamed_table_stays_published_after_a_restore` in `stores/`.
