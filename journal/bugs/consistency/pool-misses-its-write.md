# A client without a token missed its own write

## Found by

The history checker, and independent, model-run tests of histories and of pools.

## Symptom

- A pool wrote at n0, which was cut off or paused together with its mirror. At n1 a `SELECT` lacked the row, with a notice, and an `UPDATE` of it was dropped.
- Behind a partial partition the same happened although n0's mirror answered.

## Cause

A lookup gave up after 250 ms, and the statement went on. And it remembered which nodes to ask for a silent writer, which could choose another mirror afterwards.

## Fix

Each lookup asks all nodes in place of a silent writer. If a possible mirror is silent too, a read waits 5 s and fails with `58R01`, and a write by key is accepted without
reading. Every node is a possible mirror, except one that had been down for 10 s and that the writer would not prefer.

That needs the directory to tell writers from readers. So a client is announced at its first commit, and no longer when it connects. An inactive entry counts for another
hour, and a node that loads its directory also gets its neighbors' entries. If the announcement has to be relayed, the first commit waits 250 ms for its second hop.
It first waits for each relay to say whether there is one: a simulator scenario showed that the relay's confirmation of the announcement could overtake that message.

Two cases have no fix, and keep their notice. A write is never refused, so a node behind a partition must acknowledge it without any message to the other side:

| case | is indistinguishable from | so failing the read would fail |
| --- | --- | --- |
| a client's first write there | no write | every client without a token in every partition |
| a write at a node that is cut off alone, or only with nodes that had long been down | a killed node | every failover |

## Cost

- A client that has written at a node cannot read while that node and a second one are unreachable: two killed nodes look like two that are cut off together.
  `SET rumordb.session_token = ''` reads without those writes.
- A client's first commit at a node waits for one round trip to all nodes.
- While a node is silent, each read of its clients elsewhere asks all nodes.
- The directory's reply has a new field, in peer protocol 4.

## Tests

`consistency/test_tokenless.py`, `test_pool_updates_own_insert_behind_a_partial_partition`, and the simulator's `pooled_clients`.
