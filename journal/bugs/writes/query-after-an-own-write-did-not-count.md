# A query after a write of its transaction was not the source of the next write

**Found by.** An independent test of histories (by a model), with random histories in which each write adds a unique bit.

**Symptom.** `BEGIN; UPDATE; SELECT; COMMIT`, as an ORM sends it. Another client added 100, and the next assignment of the first removed that without a conflict.

**Cause.** A write is recorded at its commit, after the queries of its transaction, so the value counted as set since the query. Only a lookup of an inserted row was corrected.

**Fix.** The transaction remembers how many mutations precede each query (`trailing_queries.rs`). Each value whose last write precedes a query of its row gets the cut of that query, extended by the commit, as its source. That replaces the special case for inserts.

**Rejected.** To move the whole query behind the commit. Its cut would then hold earlier commits of the same origin, and hide their writes of the other columns.

**What failed.** The first version forgot the later own increments of such a value, so that it looked changed. After a copy of the table that was a false conflict, in 1 of 52 random histories of one connection.

**Cost.** The next write of such a value reads its row at two cuts.

**Test.** `tests/system/writes/test_trailing_queries.py`.
