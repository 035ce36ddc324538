# A value of another table in a `RETURNING` clause was no source of a later write

**Found by:** an independent test of the latest fixes (by a model).

**Symptom.** `UPDATE orders ... FROM stock RETURNING stock.quantity` returned 10, another client set 50, and the first connection set 9 without a conflict.

**Cause.** The queries of a writing statement counted as showing nothing, and only the written rows of `RETURNING` were remembered.

**Fix.** If a write has `RETURNING`, each column that its queries pass on from another table counts as possibly shown, for the rows that satisfy their conditions.

**Cost.** That includes columns which the statement only writes, so a later assignment of one without a query can list a false conflict.

**Test.** `writes/test_returned_values_of_other_tables.py`.
