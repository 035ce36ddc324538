# A deletion conflicted with a row that no query had selected

**Found by:** an independent, model-run test of the core.

**Symptom.** After `SELECT count(*)`, the connection's `DELETE` of a row that was inserted since was a `concurrent_delete`. `VACUUM` kept the row's values in it.

**Cause.** A plain write by key was judged against the query's cut without a look at the row.

**Fix.** A deletion first compares the row at both cuts, as other commits already did.

**Cost.** Two more lookups for a deletion that follows a query at an earlier cut. If they cannot be read, the conflict is listed.

**Test.** `test_deletion_of_a_row_that_is_newer_than_a_query_is_no_conflict`.
