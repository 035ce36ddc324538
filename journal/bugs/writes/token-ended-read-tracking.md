# Setting a token hid a lost update

**Found by** an independent test of the core (by a model).

**Symptom.** A connection selected a row, set a newer token, and overwrote the value of another client unlisted.

**Cause.** The connection forgot its queries, because the client might have selected the row again elsewhere.

**Fix.** Only `SET LOCAL` still does that, because it starts the transaction of another client of a pool.

**Cost.** A client that selects a row on one connection, writes it on a second and then again on the first lists a false conflict.

**Test.** `test_lost_update_is_listed_after_a_token_is_set`
