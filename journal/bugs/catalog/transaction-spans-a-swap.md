# A transaction wrote to an old table and a new one

**Found by:** an independent, model-run test of clients.

**Symptom.** Between two inserts of a transaction, another client swapped both `orders` and `lines`. The order was in the old table, and its line in the new one.
The same happened in one table if the transaction altered it after the swap.

**Cause.** The check looked only at earlier writes to the same name, and the transaction's own DDL cleared those.

**Fix.** A write to a table that was replaced since the transaction's first write fails with `40001` if any table that it has written was replaced too.

**Cost.** Such a transaction must be repeated, also if the two replacements were unrelated.

**Test.** `test_transaction_does_not_span_a_swap_of_two_tables`.
