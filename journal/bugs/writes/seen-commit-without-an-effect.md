# A value was overwritten unlisted because its commit had no effect in the cut of its reader

**Found by** an independent test of histories (by a model).

**Symptom.** An update found its row deleted, and a client that had seen both ran `INSERT ... ON CONFLICT DO NOTHING`. A late insert then made the
update effective, and the acknowledged row was in no conflict. The assignment of a failed increment vanished in the same way after a late delivery.

**Cause.** The rule took "the commit is in my cut" for "I have read its value".

**Fix.** A `DO NOTHING` is listed unless it has seen the insert of the row. `HiddenValues` records, for each conditional write, the concurrent
operations on its key. A later write that has seen only some of those counts as not having read its values, or the values that it failed to overwrite.
The rule applies to commits with the tag `UnreadValueRule`.

Two simpler rules were rejected on paper. Replaying the key at the cut of each writer is exact, but quadratic for a hot key. Distrusting every value
after an unseen insert would list each update on one side of a network partition.

The generator passed 6,000 seeds of 400 histories, and all histories of an initial commit and four further statements under every causal order and set of void commits. Its
only failures were sums that happened to equal another inserted value.

**Cost.** A commit with any operation but a plain insert has about 10 more bytes. A false conflict needs three concurrent writes of one key, among
them a deletion or a statement that both sets and increments.

**Test.** `test_insert_after_an_ineffective_update_is_kept_or_listed`, `test_assignment_of_a_failed_increment_stays_listed_after_a_late_delivery`, and
the generator in `crates/storage/tests/storage/acknowledged_values.rs`
