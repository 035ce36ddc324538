# One lost update made the other writes of its commit conflicts

**Found by.** Independent, model-run tests of recent fixes, and `check_history.py`.

**Symptom.** A transaction with one lost update also listed the connection's own values in other rows and columns, and an insert after a deletion that it had read. The same happened without
any lost update if the selected values could not be compared, as at a cut-off node or after a `VACUUM`. By reading, a computed update also hid a lost update from another node.

**Cause.** A commit had one cut, so the cut of the query applied to all its operations. That cut gained the session's following commits, also one that had computed its value from the other write.

**Fix.** Version 3 of the conflict rule lists *earlier reads*: a cut with the rows and columns to which it applies (`types/src/conflict_rule.rs`). The session lists the values that have changed, with the
unextended cut of their query or `RETURNING` clause. If it cannot compare them, it lists all that it has selected and not set since. The replay and the erasure test that list besides the
commit's dependencies. A commit that writes only the values of one query still takes that query's cut, without a comparison.

**Cost.** A new variant in the peer protocol, the commit log, the storage log and the commit index. Each partition of such a commit stores its list. Beyond 4,096 values and cut entries, or 2^22 divided by the
number of operations, the earlier cut applies to the whole commit, as before. The comparison no longer ends at the first changed value.

**Tests.** `writes/test_earlier_reads.py`, `consistency/test_tokens.py`, `test_connection_does_not_conflict_with_itself_at_a_cut_off_node`.
