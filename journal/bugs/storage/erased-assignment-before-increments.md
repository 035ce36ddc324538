# An erasure destroyed a lost assignment that increments had followed

**Found by** an independent test of histories (by a model).

**Symptom.** Beside an open `DELETE`, a client set a quantity to 500 and incremented it twice. The `concurrent_delete` had 502. After `VACUUM`, the
conflicts had only the two amounts.

**Cause.** A column names the last two writers of each origin, so the increments displaced the assignment from the conflict's losers. The erasure guessed
the displaced writers: each increment at the node of a loser. Values that a void commit had hidden from the deletion had no such guess, so their displaced increments were erased too.

**Fix.** The preparation of an erasure records which writers each increment displaces (`DisplacedWriters`), and copies them with the losers of their column.
The replay and the ids of conflicts are unchanged.

**Other options.** Extending the guess to assignments was rejected by reasoning: it keeps values that their own writer has overwritten, which an erasure must remove.

**Cost.** The preparation holds 16 bytes for each increment of a deleted key since its last assignment. If a deletion has seen a void commit, each increment of a hidden value becomes a conflict.

**Tests.** `test_lost_assignment_stays_listed_after_increments`, `test_vacuum_keeps_a_hidden_assignment_that_increments_have_followed`
