# Equal upserts and `INSERT ... SELECT` statements counted once after a read

**Found by** an independent test of histories (by a model), in the fix of [equal-inserts-after-a-read.md](equal-inserts-after-a-read.md).

**Symptom.** Two concurrent transactions each found no row and upserted the quantity 1. The quantity was 1, and nothing was listed. The same happened with
`INSERT ... SELECT max(id) + 1`, with `WHERE NOT EXISTS`, and with an `INSERT` after a `DELETE ... RETURNING` of no row.

**Cause.** Neither the commit nor the replay applied `CheckedInserts` to an upsert. No query of a writing statement counted as a read, and neither did `RETURNING`.

**Fix.** An equal upsert with that tag is a `skipped_insert` unless it has seen the row's insert. Each query of a table counts as a read, except the search of an
`UPDATE` or a `DELETE` for its own rows, because equal reloads by `DELETE` and `INSERT` must count once. With `RETURNING`, that search counts too.
Only commits of protocol version 9 have the tag, and the rule changes no row.

**Cost.** Two concurrent runs of an idempotent load that reads its target, as by `WHERE NOT EXISTS`, list each row as a false conflict. `ON CONFLICT DO NOTHING` avoids that.

**Limit.** The row count of a `DELETE`, or of an `UPDATE` that sets constants, is no read: such a transaction cannot be distinguished from a reload.

**Test.** `writes/test_checked_inserts.py`
