# Replicas diverge after the expiry of an upsert

Found by an independent, model-run test of replication and storage.

**How it shows.** A table has a retention policy, and the key of an expired row is written again by
`INSERT ... ON CONFLICT DO UPDATE SET seen_at = now()`, with an older time in `VALUES`. One replica was down, or is refilled, and so never holds the
key's first row. Once the bound passes the inserted time, the digests differ and do not converge. If an earlier insert of a cut-off node
then arrives, the nodes return different rows for the key. This breaks `Convergence` and `ExactAnswers`.

**Cause.** `Table::find_erased_rows` (`storage/src/expiry/rows.rs`) took an operation without the flag `replayed` for erased if
its row's time had expired. `classify_key` keeps the same upsert, because `ExpiryEntry::is_live` also counts its assigned time. The flag
depends on which erased operations a replica has once held, so only some replicas removed the upsert. The search for conflicts had the
same shortcut, so only some replicas listed such an upsert if it was a late write. Commit 629d09a has the bug.

**Fix.** Both use `find_individually_erased_rows`, which applies the rule of `classify_key` to a single operation. The rule and the formats are unchanged.
An upsert that is stored as two operations always has the flag. Erasing the upsert everywhere was rejected by reasoning: it would change
stored expiries, and lose the assignments to a concurrent insert.

**Replicas that have diverged**, tried with data of 629d09a. They converge at the upgrade if none has discarded the upsert yet. Otherwise they still differ, until the key
is deleted and erased. By reading, the daily scrub also refills a replica that differs from both others, whether or not those hold the upsert.

**Cost.** Such an upsert stays on disk until an expiry has passed its assigned time and has aged it. One that assigns an increment stays until its key is deleted.
By reading, digests that were equal can differ during an upgrade while such an upsert is stored, and after it if only some replicas had discarded it. A scrub then refills one replica.

**Tests.** In `writes/test_upsert_conflicts.py`, the three tests with `after_the_expiry_of_an_upsert` in their names, one of them with upserts of 629d09a.
The storage model never assigned another time than that of the row. `replicas_with_upserts_that_assign_another_time_match_the_model_and_converge`
does, in both stored forms, and fails without either half of the fix.
