# A client without a token is unavailable while its node and a possible mirror are silent (open)

**Found by** a review of the known issues, and an independent test of daily use (by a model).

**Symptom.** During a region cut, the reads, `TRUNCATE` and `MERGE` of a role that had written in that region a minute earlier failed with `58R01`,
and its inserts stayed invisible.

**Cause.** The silent node may still run and acknowledge writes of that client, with any other silent node as its mirror. No message distinguishes
that run from one in which the client has written nothing there.

**Fix.** None is possible without weakening `ReadYourWrites`, `WriteOrder` or `WriteAvailability`. Answering would be wrong in the first run. Ending
the record by a lease would make the cut-off node refuse the writes of a connection that has been idle. The brief prefers an error to a partial
answer. Inserts and writes by key are accepted meanwhile.

**Cost.** None. A client avoids the case with a session token, or with `SET rumordb.session_token = ''`.

**Test.** `test_write_is_visible_while_an_earlier_node_of_its_client_is_cut_off` and
`test_client_reads_while_its_node_and_an_unrelated_one_are_cut_off` are expected to fail.
