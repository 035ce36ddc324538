# After a power loss, a finished export was incomplete again

**Found by:** an independent test of the assumptions about other software (by a model).

**Symptom.** `_INCOMPLETE` returned, so the load was refused.

**Cause.** Its removal was not synchronized. Neither were the upper directories that a backup had created.

**Fix.** The directory is synchronized before and after the removal, and so is the parent of each new directory.

A search found the same omission for configuration files and for the markers of a grown cluster and a removed node. They are synchronized with their directory now, without a test of a power loss.

**Cost.** Two `fsync` calls.

**Tests.** `test_finished_export_is_complete_after_a_power_loss`.
