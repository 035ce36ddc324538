# The bound of a former retention column hid later inserts

**Found by.** An independent test of storage (by a model).

**Symptom.** After a change of the retention column beside an expiry, or after two first policies across a network partition, each insert with an old time in the former column was hidden.

**Cause.** The entry that closes other bounds was written only if the statement's node already knew such a bound or policy. It also named the generation at the time of the statement.

**Fix.** Each commit that sets a policy of an existing table with several time columns writes that entry, for the generation at the commit. A round of expiries closes any bound of another column that is still open, which covers concurrent truncations and creations, and repairs the tables of earlier releases.

**Test.** `test_bound_of_a_former_retention_column_hides_no_later_insert` and `test_bound_of_a_losing_retention_policy_hides_no_later_insert` in `tests/system/storage/test_retention_beside_ddl.py`.
