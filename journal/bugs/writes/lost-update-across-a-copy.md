# A lost update across a table copy was not listed

**Found by.** Variants of the tests of staged rows, which compare a large write with the same small one.

**Symptom.** A client selected a row, another changed it, and the first overwrote it. No conflict was listed if either write was a large one, or followed a copy in its transaction.

**Cause.** A commit compares the selected value with the current one in the generation that it writes. At the cut of the query, a copy is empty or already has the new value. And the rows of a transaction's own copy have no other writers.

**Fix.** The comparison reads the selected value from the source of the copy. A statement that overwrites values in its transaction's own copy fails with `40001` if another connection has written the source since this one's oldest query with rows of it.

**What failed.** An independent test (by a model) broke the first version in four ways, which `tests/system/writes/test_reads_across_copies.py` shows. It forgot the queries after the error, which hid the next lost update. It refused a connection because of its own writes. It looked only at the last generation. And the rows of a connection's own copy counted as its writes, and the copy's query as its read.

**Cost.** That error is per table and not per row, because a session remembers only the hashes of the keys. It precedes the work of the copy, and a repetition succeeds.

**Test.** `test_lost_update_of_a_large_write_is_listed` and `test_lost_update_in_the_transaction_of_a_large_update_is_listed` in `tests/system/writes/test_staged_rows.py`.
