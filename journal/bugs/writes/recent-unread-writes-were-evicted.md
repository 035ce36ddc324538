# A connection at a cut-off node conflicted with its own recent write

**Found by** an independent run of the history checker with new seeds (by a model). The [bound on unread writes](unread-write-had-seen-its-origin.md) had caused it.

**Symptom.** A connection inserted a row, inserted 100 others, and deleted the first. About once in 2,000 written rows, that was listed as a `concurrent_delete`.

**Cause.** Above 1,024 unreplicated values, `UnreadRows::start_commit` evicted all inserts or all entries, including the newest.

**Fix.** It keeps the 1,024 newest entries.

**Cost.** An update no longer outlives 1,024 later inserts. No format changes.

**Test.** `writes/test_recent_unread_writes.py`
