# The inserted values of a concurrent upsert are not listed

Found by an independent, model-run test of replication and storage.

**How it shows.** On both sides of a partition, `INSERT ... ON CONFLICT DO UPDATE` finds no row and inserts one, which its client reads.
After the heal, the later statement's values in the columns outside its `SET` are neither in the table nor in `system.conflicts`.
With `SET id = excluded.id` that is its whole row. `DO NOTHING` lists the same row as `skipped_insert`. This breaks `Conflicts`.

**Cause**, by reading. `KeyState::apply_operation` (`storage/src/replay.rs`) replays an upsert of an existing row as an update, and
compares only the assigned columns. It does not check whether the commit has seen the row's inserter.

**Open.** Test: `test_inserted_value_of_an_upsert_is_stored_or_listed` in `test_upserts_and_clocks.py`.
