# Limits of query availability that remain

A model's reading of the history of `docs/guarantees.md` found these sentences to be weaker than earlier ones. None of them permits a loss or a wrong answer without a notice after 15 s.

| limit | why it stays |
| --- | --- |
| After a heal, a client that wrote on the other side waits for reconciliation | If it wrote on both sides, no replica holds its cut until the rows have crossed the link, and any earlier answer omits its writes. A client that wrote on one side alone could read there at its token. That was not built. |
| A replica counts as unreachable after 4 s without progress, or 120 s during a large commit | A replica that will never finish looks like a slow one until then. A query must fail within 10 s, and the author of a large commit must be able to read it, so each case needs a timeout. The 120 s apply only while a source answers, and end after 5 s if the disk hangs. |
| A notice is promised once the missing write is 15 s old | A node that has just been cut off looks like one whose writes are on their way. Only a round trip to all nodes before each query would tell them apart, at 598 messages on 300 nodes. The simulator requires 10 s for small commits. A load may take 9.6 s to publish without any fault, and a shorter limit would put a notice on every query beside a load. |
| More than 62 sessions with different slow dependencies share an origin | Each independent session needs an origin, and each origin an entry in every vector, for as long as a partition lasts. Connections come and go, so their number has no bound, and a write may not wait. The cap could be higher, but not absent. |

Two others were fixed. A node that cannot write its disk now names each region, and the simulator's check has no exemption for it.

The history checker now applies the 10 s to the failed statement of a transaction. Finding AS, with 12 and 15 s, was measured over three queries, and its record has no times of statements, so it
cannot be judged again, and its seed was not run again. Three runs of `check_history.py`, which times each statement, had 490 failed reads, and none took 10 s. The checker also records the cut of a failed query, so a later write without a read is no longer exempt from its checks.

## Sentences that the correctness fixes have narrowed

| sentence in `docs/guarantees.md` | why the wider one cannot hold |
| --- | --- |
| A resent `INSERT` counts once only with its keys | Without a key, two equal sales and one resent sale are the same two requests. Counting them once would lose a sale. Release 629d09a also counted both, and said so in `docs/sql.md`. |
| `QueryAvailability` covers faults of the network or of another node | The failures for lack of memory or disk space were already in `docs/overload.md`, so the two pages contradicted each other. A node cannot answer a query whose state fits neither. |
| A read without a token can fail at a node that is catching up, if the mirror has restarted or a second node is down | No reachable node then knows which of the unreachable node's commits are the client's. An answer before the node has them all could omit an acknowledged write, which the guarantees forbid. |
| The write order of a client without a token ends at its DDL | [No complete fix exists](../bugs/consistency/ddl-ends-the-write-order.md), and a partial one failed. The README lists it as a known issue. |
| A scan of only aggregates counts as a read only of rows that no other query has selected | It returns no value of a row. Letting it replace the row's earlier read hid the lost update of that read. |
