# Open: a scan's condition ignores the writes of its transaction

**Found by** an independent, model-run test of recent fixes. It is a regression of commit e657b0a8.

**Symptom.** A connection selects a row, and another session sets its quantity. The connection's transaction increments `reserved`, reads the new quantity with
`SELECT quantity FROM stock WHERE reserved > 0`, and sets it. The value that it has just read is listed as `concurrent_update`. The rows are right.
A scan that shows the value only through a window function, such as `lag`, has the same effect.

**Cause**, by reading. `ScannedKeys::exclude_rows` evaluates the condition on the stored row. With own writes, `record_cut` discards only the hashes of the values.

**Test.** `test_scan_whose_condition_holds_after_an_own_increment_replaces_an_earlier_read` in `writes/test_scans.py`.
