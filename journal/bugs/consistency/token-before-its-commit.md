# A request reported or awaited its commits before it had committed

## Found by

An independent, model-run review of error handling.

## Symptom

`INSERT ...; SHOW rumordb.session_token` in one query string or pipeline returned a token without the insert, and `CALL rumordb.wait_until_visible()` did not wait for it.
`DELETE ...; VACUUM; <failing statement>` failed, but the deletion stayed.

## Cause

The implicit transaction commits at the end of the request. `VACUUM` alone committed it early, wherever it stood.

## Fix

If such a statement, or `SHOW rumordb.last_commit`, ends a query string, the connection commits first, outside the step that a timeout interrupts. If it then fails, its error
says that the writes are committed. Anywhere else after a write of an implicit transaction it fails with `25001`. In a pipeline the server cannot know what follows.

## Cost

Those other requests need a `COMMIT` or a `Sync` before the statement.

## Tests

`test_session_token_covers_a_write_of_the_same_request`, `test_wait_until_visible_covers_a_write_of_the_same_request`, `test_query_string_with_vacuum_is_atomic`.
