# `SHOW` after an unused `SET LOCAL` token lacked the client's writes

**Found by:** an independent test of conflicts and tokens (by a model).

**Symptom.** After `BEGIN; SET LOCAL ...; COMMIT`, a `SHOW` in a separate request returned a token with which reads missed the client's writes. Release 465115b8 kept the token.

**Cause.** The connection forgets an unused token before its next request.

**Fix.** It keeps that token for `SHOW` alone, until its next read, commit, `SET` or `RESET`. A `RESET` in a transaction block also lost an unused token, even after a `ROLLBACK`, and now keeps it.

**Cost.** The next client of a pool gets that token too if it starts with a `SHOW`.

**Tests.** `test_token_after_a_transaction_without_reads_has_the_earlier_writes` and `test_rolled_back_reset_keeps_an_unused_token`.
