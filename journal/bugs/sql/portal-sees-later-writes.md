# A portal saw the writes between its Bind and its first Execute

## Symptom

Found by an independent, model-run test of client drivers. With asyncpg, opening a cursor, deleting the rows and then copying the
cursor to an archive left both tables empty. `cursor.forward` failed with `34000`, and `ROLLBACK TO` closed a cursor from before
the savepoint.

## Cause

A portal's query started at its first `Execute`, while PostgreSQL takes its snapshot at `Bind`. `MOVE` knew only declared cursors.

## Fix

Any other statement first starts the bound queries. An error of one is kept for its `Execute`. Starting at `Bind` itself would
change the timeouts and the reporting of every ordinary statement. `MOVE` also finds portals; `FETCH` of one is refused with `0A000`.

That first fix also started a query with `set_config` or `pg_cancel_backend`, whose effect then preceded its `Execute`. Such a portal
now waits. If it reads a table, it can no longer see the rows of its `Bind`, so its `Execute` fails with `0A000`.

A second `Execute` of a finished write repeated its command tag without writing. It fails with `55000`, as in PostgreSQL.

## Cost

None for a portal that is executed at once.

## Tests

`test_portal_does_not_see_writes_after_its_bind`, `test_portal_continues_after_its_first_row`,
`test_portal_applies_set_config_only_at_its_execute`, `test_fetch_from_a_portal_is_refused_by_name`, `portal_of_a_write_runs_only_once`.
