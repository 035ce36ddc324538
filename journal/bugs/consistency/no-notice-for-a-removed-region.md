# An old disk had no notice for a region that it had never known

**Found by.** A model's reading of the journal.

**Symptom.** A node in a new region was added, took writes and was removed. An isolated node on a disk from before named all regions but that one.

**Fix.** Until an established peer has answered, a node also names each region that only its configuration has.

**Cost.** The same notice appears after a restart in isolation on a current disk.

**Test.** `an_isolated_old_disk_has_a_notice_for_a_region_that_was_added_and_removed_since`.
