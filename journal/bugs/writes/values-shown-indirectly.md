# Lost updates of indirectly shown or assigned values were not listed

**Found by** an independent test of clients (by a model).

**Symptom.** On one node and without a fault, a client received a quantity, another changed it, and the first overwrote it without a conflict. Release 465115b8 has each case too.

| case | cause | fix |
| --- | --- | --- |
| the `RETURNING` clause was rolled back, or its commit failed | only a commit recorded returned values | a rollback makes its rows uncertain lookups at the transaction's cut |
| it showed another row of its own table | all scans of the target were ignored | only the one scan by which an `UPDATE` or a `DELETE` finds its rows is |
| the overwrite was `COPY ... (ON_CONFLICT update)` | it never called `ReadSet::record_write` | it does |
| `CASE`, `least` or `greatest` selected the client's constant by another column | a read of any column made the value a computed one | only a read of the assigned column does |
| a window function showed the value, and a filter or `OFFSET` omitted its row | the keys and conditions of the result were applied to the input of the window | such a scan counts for all rows, and replaces no query |

**Wrong guesses.** The scans of a write first became the latest scan of their table, which is the source of every value without another. And the query of a self-join has all columns of the updated row,
so only those that the clause can show count. `test_column_that_another_reference_has_not_returned_is_no_conflict` found both.

**Cost.** Each case can be a false conflict if the client overwrites a changed value without using what it has received.

**Test.** `writes/test_indirect_values.py`.
