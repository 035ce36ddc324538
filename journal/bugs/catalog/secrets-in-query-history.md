# Tokens and passwords appeared in the query history

## Symptom

Found by an independent, model-run test of access control and overload. `set_config('rumordb.session_token', ...)`, the calls of
`rumordb backup` and `EXPLAIN CREATE ROLE` were listed in full in `system.query_history` and `pg_stat_activity`.

## Cause

Only certain kinds of statement were shortened.

## Fix

Any word with the form of a token is replaced, also in `system.queries`. An `EXPLAIN` of anything but a query is shortened.

## Cost

Another word of 44 or more characters that starts with `A` is hidden too.

## Tests

`test_session_token_is_not_in_query_history`, `test_query_history_has_no_password_or_token_of_any_statement`.
