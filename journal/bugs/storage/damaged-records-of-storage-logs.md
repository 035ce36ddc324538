# One damaged record discarded the rest of a storage log

**Found by.** An independent test of storage (by a model).

**Symptom.** Each of three nodes had one flipped bit in a different record of its storage log. All stayed `recovering`, and the next checkpoint deleted the intact records.

**Cause.** The replay took every invalid record for the torn end of its file.

**Fix.** The replay continues at the next record. The log is copied to `damaged`, and so is a later one whose commits follow the gap. The node answers pulls from those copies, as it did from replicas that were set aside.
All directories in `damaged` now supply pulls, and not only the last. A stored value can look like a record, so a record after damage counts only if the lengths in the headers lead to it, or from it to the end of the file.

**Rejected.** Setting all replicas of the node aside needs no new code, but would copy terabytes for one bit.

**What remains.** A record that is damaged on all replicas, or in [both copies of a single node](single-node-with-a-flipped-bit.md), is lost. The node stays `recovering`, and the later records stay in `damaged`.

**Test.** `test_replicas_with_damage_in_different_log_records_repair_each_other`, and the simulator's `replicas_combine_the_intact_records_of_their_damaged_logs`.
