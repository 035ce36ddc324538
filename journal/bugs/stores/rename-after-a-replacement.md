# A rename returned a publication to a long-archived table

**Found by** an independent test of the operator's tools (by a model).

**Symptom.** A migration had once replaced a published table, in separate statements, by one with a renamed column. A later rename unpublished the table, or the stores read the archive again, even after further rotations.

**Cause.** The catalog recorded no handover of a vacated name unless one table had all column names of the other, so the walk from the listed table ended there forever.

**Fix.** Each handover is recorded with its kind, and the walk continues. One common column name makes the next table related, and a replacement within one commit counts whichever table it replaces.

**Cost.** A scratch table that has a column name of the published one, takes its vacated name and is then renamed keeps the publication. The stores have read it while it had the name, and only an owner of the published table can cause that.
The statements of such a scratch table equal those of a migration, so no rule satisfies both. A migration is the more frequent.

**Tests.** `stores/test_renames_after_replacements.py`, and the case `rotated_scratch_table` in `stores/test_successor_tables.py`.
