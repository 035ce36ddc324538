# An increment of another row made a client conflict with its own insert

**Found by:** an independent test of operators' procedures (by a model), with restarts of all nodes.

**Symptom.** A transaction inserted a row and incremented a counter. Its client passed the token to another connection, and deleted the row while it was unreadable. Each such row was a `concurrent_delete`. 465115b8 lists none.

**Cause.** A token [names its client's commits](unread-value-after-token-or-increments.md), and one with an increment did not count as seen for any row. Increments displace other writers only in their own rows.

**Fix.** Each run of commits in a token has two Bloom filters of 64 bits, of the tables and of the rows that it has incremented. Its commits count as seen for a row that either filter excludes.
A false positive gives a false conflict, and never hides one. An exact list was rejected, because a token would grow with the number of rows.

**Cost.** A run is 3 characters longer, or about 27 with an increment. The suffix of a token is in no release. For another row of an incremented table, the computed rate of false positives is 0.5% after 5 incremented rows and 5% after 10.

**Test.** `test_increments_of_other_rows_cause_no_conflict_with_an_own_insert` in `writes/test_unread_pool_writes.py`.
