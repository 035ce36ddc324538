# A cut-off node refuses a write by key that returns an expression

Found by an independent, model-run test of clients and connectors.

**How it shows.** `UPDATE`, `DELETE` by key and `ON CONFLICT DO UPDATE` with `RETURNING 1` or `RETURNING id::text` fail with `58R01` after 5 s at a cut-off node,
although the clause needs no stored value. `RETURNING id` is accepted.

**Cause**, by reading. `Returning::lists_only` (`postgres/src/plan/projection.rs`) is false for every `Returning::Query`, so `session/key_list.rs` and
`upsert_rows` require the read.

**Fix.** All three use `Returning::reads_only`, which tests the columns that a clause without a subquery may read.

**Cost.** None.

**Test.** In `writes/test_isolated_writes.py`: `test_cut_off_node_accepts_returning_without_stored_values` and `test_cut_off_node_accepts_a_delete_that_returns_no_stored_value`. In `writes/test_isolated_writes.py`:
`test_cut_off_node_returns_no_expression_of_an_unread_column` and `test_cut_off_node_accepts_an_upsert_that_returns_a_constant`.
