# The relay of a query kept a failed gather

Class stall. It was found by reading the code (by a model), for [the histories after a heal](histories-lost-after-a-heal.md).

**Cause.** A relay gathers the changed rows of a dimension once for all tasks of a query, and kept a failure like a response. A task with a large partition asks again up to four times before it scans.
Each of those requests got the old error at once, so one timeout at the relays made all tasks of their region scan.

**Fix.** A failure answers only the requests that were waiting when it occurred.

**Cost.** While the owners stay unreachable, each retry of a query makes one further gather. A relay still runs one at a time for each query.

**Test.** `concurrent_requests_share_a_failed_gather_and_a_retry_does_not`.
