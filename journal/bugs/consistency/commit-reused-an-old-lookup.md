# A COPY became visible before a write that was acknowledged before its rows were sent

**Found by** an independent test of histories (by a model).

**Symptom.** A pool started `COPY` at n1, wrote at the cut-off n0, and then sent the rows. Other clients saw the rows without that write.

**Cause.** An implicit transaction reused the lookup of its client's writes from the start of its first statement, however long ago that was.

**Fix.** The commit reuses the lookup only if no input has arrived from the client since. That also covers a pipeline with a late `Sync`.

**Cost.** One more lookup for a `COPY` or a split request of a client that writes at several nodes.

**Test.** `test_copy_follows_a_write_that_was_acknowledged_before_its_rows_were_sent`
