# `pg_terminate_backend` did not end a client that does not read

## Symptom

Found by an independent, model-run test of access control and overload. A client with an open cursor sent requests and read no
response. Its connection and the cursor's memory outlived `pg_terminate_backend` and `idle_in_transaction_session_timeout`.

## Cause

The flushes between requests waited only for the socket.

## Fix

They also wait for the termination, and in a transaction for that timeout.

## Cost

None.

## Tests

`test_terminate_backend_ends_connection_whose_client_does_not_read`.
