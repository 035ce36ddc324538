# An unread write overwrote another session's value without a conflict

**Found by** an independent test of the core (by a model).

**Symptom.** At a cut-off node, one session set 40 prices. Another committed a sale, and then set the same prices without being able to read them. The
first prices were in no conflict.

**Cause.** The token after a commit covers all earlier commits of its origin, and a write without a read had seen its token.

**Fix.** Such a write names its values as read at an earlier cut, which lacks the unreplicated commits of its node. The session remembers its own writes
until they are replicated, and exempts them. An unread `ON CONFLICT` names a key column in the same way, for the existence of the row.

The first version used the readable frontier as the bound, and failed in about half of the runs: a cut-off node publishes its own commits.

**Cost.** Each commit hashes the keys of its first 1,024 operations. Unread writes of one value by two connections of a pool without a token list a
false conflict.

**Test.** `test_unread_value_of_another_session_at_a_cut_off_node_is_listed`
