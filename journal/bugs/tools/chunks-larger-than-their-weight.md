# Uneven or repeated long values could not be loaded or restored

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** A backup with 56 texts of 4 MiB among short ones, and a DuckDB file with five distinct texts of 2 kB, failed with 53200 on a
node of 512 MiB.

**Cause.** Batches and chunks were sized by the mean encoded size of a row group.

**Fix.** The encoder measures each converted batch, slices it, and starts another `COPY` and commit once the data has twice the estimated
size. A retry skips the rows of the chunk that are committed. A better estimate from the footer was rejected: writers may omit the sizes
that it needs.

**Limit.** The loader's own process still decodes a whole estimated batch at a time.

**Tests.** `test_backup_with_uneven_value_sizes_restores`, `test_parquet_file_with_repeated_long_texts_loads`,
`test_update_with_texts_far_larger_than_their_pages_changes_every_row`.
