# The backup of a wide table took a node to twice its memory limit

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** With 1,500 columns, a backup took a node of 256 MiB to 519.

**Cause.** An export reserves 32 MiB, but Parquet's writer has a dictionary and a Zstandard context for each column.

**Fix.** A file with over 100 columns has no dictionaries, and uses LZ4, which has no state. Reserving the true size was rejected, because such a table would then have had no backup at all.

**Cost.** The files of such tables are larger, and the first incremental backup after the upgrade stores them again. The size was not measured.

**Test.** `test_backup_of_a_wide_table_stays_within_the_memory_limit` in `tools/test_backup_integrity.py`.
