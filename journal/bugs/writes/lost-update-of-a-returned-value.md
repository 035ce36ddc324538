# A lost update of a value from `RETURNING` was not listed

**Found by:** an independent, model-run test of writes.

**Symptom.** A connection read 9 from `UPDATE ... SET quantity = quantity - 1 RETURNING quantity`, another wrote 5, and the first wrote 8. The 5 was in no conflict.

**Cause.** Only queries counted as the source of a write, so the last `UPDATE` was judged at its own read.

**Fix.** For 60 s, a session remembers the columns that its last 32 commits with `RETURNING` have returned, for up to 1,024 rows. A commit that assigns a constant to one of them
reads it after that commit and at its own cut. If the values differ, it is judged at the earlier cut.

Treating the clause as a query of the row was rejected. `RETURNING id` would hide an earlier `SELECT`, and an ORM that adds `RETURNING *` to each write would make the sequential
writes of a pool conflicts. For that reason a constant that an `UPDATE` itself assigns does not count as read.

[A later fix](unlisted-overwrite-of-a-returned-value.md) compares the returned values themselves, and covers all forms of a write.

**Cost.** Such a commit reads its rows twice more, which adds 350 ms if their replicas are unreachable. If a pooled connection has returned a column, another has changed it, and the first then sets it without a query, that is listed, as after a `SELECT`.
A clause with an expression counts for all columns.

**Tests.** `writes/test_returning.py`.
