# Beside idle cursors, short statements waited for a long query

An independent test of limits (by a model) opened twelve cursors on a node of 512 MiB. `SELECT 1` then waited until one long query ended.

**Cause.** The cursors held over half of the query memory, and above that half all queries but the oldest were paused.

**Fix.** Small queries that are still short share half of the memory that stalled queries leave, because waiting frees none of theirs.

**Tests.** `test_statements_beside_idle_cursors_do_not_wait_for_a_long_query` and `small_short_query_runs_beside_the_memory_of_stalled_queries`.
