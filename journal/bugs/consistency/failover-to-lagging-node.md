# A client without a token missed its write at a node that was catching up

Found by an independent, model-run check of the promises under faults.

## How it showed

While n2 was down or cut off, a client wrote at n0 and was idle for 2 minutes. Then n0 was killed, and n2 returned with a backlog.
At n2 the client did not see its row, and its `UPDATE` of that row changed nothing, although the mirror n1 answered.

## Cause

The lookup assumed that every node's cut has the commits that are stable at the mirror. But the stable frontier passes a node that is down.
The assumption was in three places:

1. A mirror forgot a stable write after 60 to 120 s.
2. A mirror that restarted forgot the writes that its log had released.
3. A former mirror, whose batches were stable, did not have to answer.

## Fix

1. A mirror keeps a write until every node holds it. The read then waits only for the client's own token.
2. A mirror replies with the ends of the commits whose clients it has forgotten, as the writer already did. After a boot, those are all
   released and stable commits. While some node may lack them, it also reports the writer's clients as active, so that their commits ask too.
3. A reply has the writer's stable commits. They count as forgotten if any other node has not answered.

If the readable cut lacks a forgotten commit, the writer counts as silent. If only the stable cut lacks it, the token gets the readable cut,
because the key lookup of a write reads the stable one. That gap was found by reading, and has no test.

Reporting the stable commits in every case would have been simpler. It was rejected because every failover to a node with a backlog would fail until that has ended.

## Cost

In the cases 2 and 3, a read at the lagging node waits, and fails with `58R01` after 5 s, until that node has caught up. Commits are deferred meanwhile.
During an outage, a mirror keeps one token for each client and writer. The reply has a new field, in version 5 of the peer protocol.

## Tests

`consistency/test_tokenless.py` has one case for each cause.
