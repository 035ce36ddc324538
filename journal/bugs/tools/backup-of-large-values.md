# A backup of large values passed the memory limit

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** 4,200 texts of 200 kB took a node of 512 MiB past twice its limit.

**Cause.** The export read 4,096 rows at a time, whatever their size.

**Fix.** A batch ends at 4 MiB of byte strings, by their real lengths, or for a dictionary by its longest entry. The mean size, which scans
use, was not enough here: a segment can have all its large values in one vector.

**Cost.** The export decompresses pages of byte strings twice. That was not measured.

**Tests.** `test_backup_of_large_values_stays_within_memory_limit`.
