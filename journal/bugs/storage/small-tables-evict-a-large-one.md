# Truncations of a small table purged a large one from the recycle bin

**Found by.** An independent test of the operator's tools (by a model).

**Symptom.** A large table was dropped, and a job then refilled and truncated a small one about 550 times. The large table was purged within minutes, while hundreds of copies of the small one stayed.

**Cause.** A shortage of memory purged the oldest tables first, as a shortage of disk space does. A table in files frees almost no memory.

**Fix.** For memory, the tables go in the order of their stored bytes for each byte of memory, in powers of two, and then by age.

**Test.** `test_small_tables_do_not_evict_a_table_on_disk`.
