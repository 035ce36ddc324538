# A partition directory of a Delta table was loaded with its deleted rows

**Found by:** an independent test of the assumptions about other software (by a model).

**Symptom.** `rumordb load lake/region=north` succeeded, although `rumordb load lake` is refused. So did `export/*.parquet` of an unfinished export.

**Cause.** Only the names below an argument were examined.

**Fix.** The directories above each argument are searched for the same markers. One that the user cannot read counts as free of them.

**Cost.** Three requests for each distinct directory above the arguments.

**Tests.** `test_partition_directory_of_a_delta_table_is_refused`, `test_files_of_an_unfinished_export_are_refused`.
