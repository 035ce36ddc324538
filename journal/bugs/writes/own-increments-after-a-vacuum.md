# A connection conflicted with two of its own increments after a `VACUUM`

**Found by** an independent, model-run test of earlier reads.

**Symptom.** A connection selected a row, and another session ran `VACUUM`. The connection incremented a value twice and then set it. Its own value was listed as a `concurrent_update`.

**Cause.** The cut of the query was discarded, so the session could not compare the value, and its earlier read exempted only its last increment. It cannot exempt more: the replay keeps the last
two writers of each origin, so two exempt ones would hide the write of another session before them.

**Fix.** By version 4 of the conflict rule, a further increment of a selected value names the session's previous one, and replaces it as a writer. Whoever has seen the later has seen both.

**Cost.** About 25 bytes for each such value, up to 64 in a commit. A `concurrent_update` of a third session names only the last of those increments among its losing commits.

**Still open.** Further values, and a computed value such as `quantity * 2`. Nothing was tried for those.

**Tests.** `test_connection_does_not_conflict_with_two_own_increments_after_a_vacuum` and `test_only_a_write_of_another_session_among_own_increments_is_listed_after_a_vacuum` in `writes/test_earlier_reads.py`.
