# A token stayed on a pooled connection and failed the next clients

**Found by** independent tests of clients and of connectors (by models).

**Symptom.** One client set a token of a cut-off node and neither read nor wrote. After `DISCARD ALL` or the end of `SET LOCAL`, the reads of the next
client failed with `58R01`, and its insert passed that on to the whole pool. `RESET rumordb.session_token` separated a connection from its client
instead of rejoining it.

**Cause.** Setting a token joined its cut and its DDL into the session for good. `RESET` was treated as setting `''`.

**Fix.** The session saves its token before a `SET`, and restores it when that setting ends, unless it has read or committed in between. `RESET` ends
the setting as `DISCARD ALL` does.

**Cost.** One copy of the cut for each `SET` of a token.

**Test.** `test_ended_token_does_not_fail_the_other_clients_of_a_pool`, `test_token_does_not_fail_the_next_client_of_pgbouncer`,
`test_connection_reads_its_clients_writes_after_a_reset_of_the_token`
