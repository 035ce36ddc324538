# Two runs of one load left the rows of both

Found by an independent, model-run test of writes through real clients, and an independent, model-run test of dbt and other connectors.

## How it showed

Two overlapping `CREATE TABLE report AS ...`, or two `TRUNCATE`s with a reload, doubled every total without a conflict. So did one
job that was retried at another node after its node had died in `COMMIT`.

## Cause

The id of a table was a hash of its definition, and the id of a generation a hash of its number. Both runs wrote to one id, under random hidden keys.

## Fix

- `CREATE TABLE AS` and `SELECT INTO` have a nonce in their id, so the earlier run becomes `<name>_conflict_<id>`.
- Each `TRUNCATE` starts a generation with a nonce. The latest is the table, and the rows of the others are `dropped_table` conflicts.
  The rank is a timestamp in the entry, set at the commit, and not the position of the commit: a replica discards the rows of
  an ended generation, so all catalogs must agree on the order even if a void entry is repeated.
- A `TRUNCATE` of an earlier release has the rank of its commit's timestamp. It first had the lowest rank, so during an upgrade an older
  load won (`test_later_reload_wins_during_an_upgrade`). If two partitioned nodes of the earlier release and an
  upgraded one all truncate a table, the order can change. A replica had by then marked the loser as discarded, so the table was unreadable.
  A generation that has only lost is no longer marked, since none of its rows can go (`test_table_is_readable_after_a_truncate_on_three_sides`).
- `CREATE TABLE` followed by `INSERT` doubled in the same way. Its id is needed before the transaction is known to be a load, and
  equal migrations on two sides must still share their table. So the commit moves the rows to a generation of their own, if the table
  replaces another. The first version also did so for each new table without a key. That was undone: pandas creates a table in
  this way for its first append, so one side's appends became conflicts.
- A transaction that has run `DROP TABLE IF EXISTS` for the name intends to replace the table, also if there was none. Its rows get a generation too.
- Otherwise `COMMIT` fails with `40001` if the table has rows and no key, lacks `IF NOT EXISTS`, and its node has received or is committing an equal table.
  PostgreSQL fails the second transaction too. A repetition finds the table, and appends or replaces as its author intended.

## What no rule can decide

For a table that does not exist, pandas sends the same statements for `if_exists="append"` and for `"replace"`: a query of `pg_class`, `CREATE TABLE` and
`INSERT`. If neither node has received the other's commit, both must accept them, and the right result is both sets of rows for one caller and one set for the other.
Equal rows do not tell either: two stores can append equal sales, and two runs of a report can differ. Both sets stay, because that loses no acknowledged row.

So `test_first_loads_on_both_sides_of_a_partition_count_once[no_drop]` cannot pass together with two first appends that keep their rows:
both histories have the same statements at the same nodes, and require different totals.

Such a commit now has a catalog entry for its load, and each load after the first is a `duplicate_table` conflict until the table is truncated or dropped
(`test_first_loads_whose_rows_add_up_are_a_conflict`). Replacing the `40001` by that conflict was rejected: it would turn an error that PostgreSQL has too into a doubled total.

## Cost

After a `TRUNCATE` on both sides of a partition, the later inserts of one side are conflicts. They used to merge. Of two overlapping first
appends to a table without a key, one must be repeated.

## Tests

- `test_equal_concurrent_create_table_as_counts_once`
- `test_concurrent_truncate_and_reload_does_not_keep_both_loads`
- `test_retried_table_swap_is_not_doubled_by_an_unacknowledged_commit`
- `test_load_that_commits_later_replaces_a_concurrent_one`
- `test_later_reload_wins_across_a_partition_and_a_restart`
- `test_overlapping_first_loads_of_a_table_without_a_key_count_once`
- `test_simultaneous_first_loads_count_once`
- `test_first_loads_on_both_sides_of_a_partition_count_once`, whose case `no_drop` is expected to fail
