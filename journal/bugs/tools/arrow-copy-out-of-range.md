# An Arrow COPY stored values outside their types

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** A `TIME` of 25 hours was stored, and no later backup could be restored.

**Cause.** Only the loader checked ranges, and the server trusted an array of the right type.

**Fix.** Both use `find_invalid_value`. A restore is exempt, so existing backups with such values work.

**Tests.** `test_time_from_an_arrow_copy_is_refused_or_restores`.
