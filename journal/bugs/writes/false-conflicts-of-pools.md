# A pool's client conflicts with its own writes on other connections (open)

**Found by:** an independent test of conflicts and tokens (by a model).

**Symptom.** One thread on 4 connections ran 200 pairs of `SELECT` and `UPDATE` on 50 keys, each request on a random connection. It had 33 false conflicts with or without a token; release 465115b8 had 0 and 5.
At a cut-off node, a client without a token that inserted 20 rows on one connection and overwrote them on another had 20, and formerly 0.

**Cause.** A connection keeps its queries after a `SET` of a token, and an unread write has seen only its connection's writes.

**Why it is open.** Both rules list real losses, whose requests look the same to a connection: a client that selects, sets a newer token and then writes, and two clients behind one role and address.
Reverting either would unlist those, so nothing was built.

**Tests.** The expected failures `test_client_that_passes_its_token_does_not_conflict_with_itself` and `test_pool_deletes_its_own_rows_without_a_conflict`.
