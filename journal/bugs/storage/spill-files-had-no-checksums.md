# One flipped bit in a spill file changed a sum, or ended the node

**Found by:** an independent test of repeated queries (by a model).

**Symptom.** A damaged value in the temporary file of a sort or a grouping reached the result, and was committed by `INSERT ... SELECT`. A damaged offset caused SIGSEGV.

**Cause.** DataFusion writes these files without checksums, and decodes them without validation.

**Fix.** The node keeps a CRC-32 of each 64 KiB in memory, and verifies a block before DataFusion sees it. A damaged or short file fails the query with `XX001`. The file's format is unchanged, and it can still be read while it is written.

**Cost.** One CRC and one copy of the spilled bytes, which was not measured.

**Tests.** `storage/test_damaged_spills.py`, and `changed_or_missing_byte_fails_the_read`.
