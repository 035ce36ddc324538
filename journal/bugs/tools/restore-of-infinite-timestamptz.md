# A backup with an infinite TIMESTAMPTZ could not be restored

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** The restore stopped with 22P02 at `infinity`.

**Cause.** The loader removed the zone from the array and cast it back through the calendar, which has no such value.

**Fix.** A backup's array that already has its column's type is sent unchanged.

**Tests.** `test_backup_with_infinite_value_restores`.
