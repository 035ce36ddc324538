# New rows vanish after a former retention column is dropped

**Found by** an independent, model-run test of storage.

**Symptom.** A time column was added with a default, used for a policy, and dropped. Every later insert was acknowledged, invisible, and listed as `expired_row`.

**Cause.** An expiry gives a row that lacks its column the default of the `ADD COLUMN`, which had expired. Rows from after the drop lacked the column too.

**Fix.** Writes keep such a dropped column in their stored schema and store NULL in it, which is above every bound. That applies to each `NOT NULL` time column
that was added with a default, because a policy can be concurrent with the drop. For the same reason, refusing the drop would not do. Changing how replicas read the old
rows was rejected: a replica that has never stored the column cannot tell a row from before the addition from one after the drop, once it has resolved it.

**Cost.** One column of NULLs. Rows that were hidden before the fix stay conflicts, from which they can be inserted again.

**Tests.** `test_insert_is_visible_after_a_former_retention_column_is_dropped` and `test_table_with_retention_matches_the_model`.
