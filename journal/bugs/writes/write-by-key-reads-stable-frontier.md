# A write by key skipped rows that a query showed

## Found by

Independent, model-run tests of clients and of histories under faults.

## Symptom

While any node that was up lagged (a restart, a pause, a partial partition, a full disk), `UPDATE` and `DELETE` by key at healthy nodes reported 0 rows
for other clients' rows that `SELECT` returned. `ON CONFLICT DO NOTHING` skipped keys whose deletion was visible. Neither these statements nor the later
lookups of their transactions had a staleness notice.

## Cause

The read before a write used the stable frontier, so that it never waited for a replica. That frontier stands still while any node lags. Its plan had no notices.

## Fix

That read takes the cut and the notices of a query (`choose_lookup_cut`). It still gives up after 0.35 s of an outage, and the write is then accepted without reading.
A transaction repeats the notices of its cut with each later read, also after the outage has ended.

The other uses of the stable frontier are lower bounds, for which an old value is safe:

| use | with an old frontier |
| --- | --- |
| slow dependencies of origins, clients' entries, forgotten commits, versions kept by storage | they are kept longer |
| erasure | it waits for the session's token, and covers fewer deletions |
| the drop of an orphaned temporary table | it has seen fewer rows, which nobody can read any more |
| relays of lookups, table sizes | they take only the layout and the order of replicas |

The expiry of rows did take it for the present, which is a bug of its own.

## Cost

A commit after such a read can depend on commits that are not stable, as one after a `SELECT` does.

## Tests

`test_write_by_key_finds_a_visible_row_while_another_node_catches_up`, `test_delete_by_key_finds_an_old_row_at_a_node_that_reaches_all_others`,
`test_reads_of_a_transaction_that_starts_with_a_write_by_key_have_a_staleness_notice`.
