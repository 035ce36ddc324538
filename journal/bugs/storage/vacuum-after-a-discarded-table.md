# `VACUUM` leaves the deleted values of a discarded table in the logs

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A row was deleted, and its table dropped or truncated. Over a minute later, `VACUUM` returned without a warning, and the commit logs still held the values.

**Cause.** An erasure is committed only if a replica holds a deletion. The replicas had discarded it with the table, so no log file was retired. The daily erasure makes the same check.

**Fix.** A table whose discarded commits no erasure covers needs one too.

**Cost.** One erasure after a `DROP` or `TRUNCATE`, also without a deletion. That `VACUUM` waits for earlier transactions, and can warn.

**Tests.** `test_vacuum_erases_the_deleted_values_of_discarded_tables` and `test_vacuum_erases_a_row_that_was_deleted_before_a_truncate`.
