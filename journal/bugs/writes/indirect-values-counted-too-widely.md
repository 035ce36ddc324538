# The tracking of indirect values listed false conflicts, and missed one

**Found by** an independent test of the [fix for indirect values](values-shown-indirectly.md) (by a model), which had caused each case.

| symptom | cause | fix |
| --- | --- | --- |
| A job queue with `WHERE id = (SELECT ...) RETURNING *` listed each job that another client had edited. | With two scans of the table, the statement's own scan counted for all rows. | That scan is omitted, and so are the key columns of the others. |
| `INSERT ... SELECT max(position) + 1 ... RETURNING id` counted as a query of `position`. | The clause of an `INSERT` was ignored. | One that has only the key shows no other row of its table. |
| After `rank()` with a `LIMIT`, the deletion of a changed row was not listed, and a repeated query replaced no earlier one. | The scan of the window's inputs replaced the ordinary one, with its keys. | The query records both. |
| `ROLLBACK TO` made earlier `RETURNING` rows uncertain lookups, which no retry replaced. | The rows had no mutation index, and only a query removed a lookup. | They have the index. A `RETURNING` removes the lookup if its transaction has only computed the values of the table. |
| `SET quantity = greatest(quantity - 1, 0), state = CASE WHEN quantity > 1 ...` listed the other client's quantity. | The `CASE` was no longer computed, and the exemption is for whole statements. | A `CASE` is computed if it reads a column that the statement computes. |

**What remains.** A retry that also assigns a constant keeps the lookup of its rollback, because the lookup can be the source of that constant.

**Test.** `writes/test_repeated_indirect_values.py`.
