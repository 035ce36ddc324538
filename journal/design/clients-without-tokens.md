# Read-your-writes for clients without a token

## Problem

A pool with connections to two nodes missed its own insert in 100 of 100 key lookups, and the `UPDATE` that followed was lost. Only
a scan and a connection's first read asked the other nodes for the client's writes. They asked all of them, which took 76 to 88 ms
of each query on 300 machines ([measured](three-hundred-machines.md#the-main-query)). A killed node's last writes were missing
until its mirror had published them, seconds later, and a commit did not depend on the client's commits at other nodes.

## Options

Only the last two were built. The message counts are computed for 300 nodes and 1,400 clients that each write at one node.

| option | cost | why not |
| --- | --- | --- |
| Ask all nodes before every statement | 598 messages for each statement | A commit would cost a round trip between regions. |
| A home node for each client, by hash | 2 messages for each statement, or leases | The home can be across the partition, and needs its own failover. |
| A node announces each client that writes | at most 598 messages for each new pair of client and node | Built first (66820b6), since a client that only reads then pays nothing. But if a pooled connection first wrote just after a partition began, no notice on the other side named its node. |
| **A node announces each client that connects** | the same, in the background, and shared by clients that arrive together | |

## How a node knows that it has missed an announcement

The announcer waits 500 ms plus 1 ms for each node, and then acknowledges anyway. It repeats the announcement until each node replies.

| why the node missed it | what it does |
| --- | --- |
| It was stopped | Its first statement loads the directory from all nodes. |
| It was paused | The same. Its state machine has not run for three quarters of the announcer's timeout, which a session can also see without it. |
| It was cut off | It reports every node that is down, until that node has returned and sent its clients. |

That left a client that connects to a node and writes during the seconds before membership detects a partition, which
[read leases](#read-leases) closed later. I rejected reloading the directory at each suspicion: one killed
node would make all 300 ask all others, 180,000 messages, just when queries must fail over.

## Details that were not in the first design

- A mirror reports a write only once it has confirmed it. A batch after a gap can become void, and a read would wait for it in vain.
- Knowing the token is not enough after a failover: replicas demanded the rows from the dead node, and its mirror took over only
  after 2 to 4.5 s, longer than the read inside an `UPDATE` waits. An overdue demand now also goes to the node's usual mirrors.
- A token from a node that had just returned was ignored, so that queries do not wait for reconciliation after a heal. That also hid
  the writes at a node that had only restarted. The reply now says whether its sender saw the asking node down too.
- At first every commit after 30 idle seconds waited for an announcement. In the simulated region cut, where stores write rarely, the
  commit p99 rose from 31 to 511 ms. A connection now announces its client once, before its first commit, and holds a lease.

## A pool across a partition between regions

`rumordb demo` writes at all six nodes as one client, and cuts a region off. Its queries then failed with `58R01` on both sides: its
last commit at each node depended on commits of the other side from the last 200 ms, which only a node and its nearby mirror held.

| option | why not |
| --- | --- |
| Drop the dependency when the partition is detected | A commit's dependencies are part of the replicated state. |
| Reply with a token only once its commits are published | Each commit of the pool would wait for a round of pushes, up to 1 s. |
| Send the unpublished batches with the token | A token also names commits of third nodes, so n nodes would exchange n² copies of each. |
| **The asking node follows the writer, and gets each batch with the mirror** (chosen) | At most four more copies of the writer's live log. The batches before the first request have no such copy. |

Links do not all fail at one instant, so a token can still arrive over one link and name a commit whose copy was lost on another. A
lookup therefore discards the reply of a writer that falls silent before the lookup ends, and asks its mirrors.

If only the link from a writer to one node fails, that node never reports the writer as down, and so never learned of the client. The
writer now also sends each repeated announcement through a node that has confirmed it.
- A history on 36 nodes found two reads that missed a write, with a notice, 8 s after a heal and just after a pause of ten other nodes.
  By reading, a node that has ever been down counted as reconciling again after each stall. Only its first return now counts.

## After a heal

Until reconciliation ended, a token from the other side counted as no answer, so that the client's queries did not stall. An independent
check showed the price: `UPDATE` and `DELETE` of the client's own rows reported 0 rows and had no effect, although every node was up. The
history checker's seed 77 had found the same window. Keeping the exception for plain reads alone would still have broken read-your-writes.
The exception is removed: such a client now waits, and clients without writes on the other side do not.

## Read leases

A client connected and wrote behind a partition, and read on the other side before membership had detected it: no rows and no notice.

Any single node may be cut off and must still take writes. So a reader that sends no message needs recent evidence from *every* node, and
a writer must wait until that evidence has expired. The options differ in the price of that evidence. Only the last was built.

| option | why not |
| --- | --- |
| A lease from a home node for each client | If the home is on the reader's side, it knows no more than the reader. |
| The heartbeats of membership, and a first commit that waits for their expiry | No messages, but 4 to 5 s for a new client at each fault, also on three nodes. Heartbeats count ticks and arrive over several hops, so the bound would be a guess. |
| A notice for the writer only | The read would still be silently stale. |
| Leases at every node with clients | Nodes that only take inserts would pay too, and a commit omits nothing. |
| **Leases at the nodes that have read in the last minute, whose duration grows with the cluster** | |

Computed: a lease lasts 0.62 s on 6 nodes, 0.93 s on 30 and 4.4 s on 300. Its holder sends 24, 58 and 80 requests a second. A first commit
waits that long only if a holder has just failed. A renewal starts 400 ms before the end, so a read waits for nothing, and gets a notice if a
node is silent for that long. The simulator had excused the writes after a lost announcement; it no longer does.

## A node that has lost its disk

Finding AP: a commit 1.9 s after a start with an empty disk did not follow the client's last commit on the lost disk. The node made its
forgotten commits a dependency of every client, but only once all of them were stable. Until then its own lookups used nothing, and other
nodes reported it without asking its mirrors. Three changes cover that time:

- The first directory reply of each node to a new boot returns the tokens that it mirrors for that node.
- A node with an old or empty disk uses the newest frontier as soon as that has any forgotten commit.
- A lookup asks the mirrors of a writer that reports lost commits.

## A partial partition

Finding AQ: a pool's query failed at a node that reached both sides. Its lookup had joined recent commits of both sides, and then no
replica of a partition could fetch all of them; the error names only the last replica that was tried. A session with a token can do the
same. Waiting in the lookup until the commits are published would delay every read of a pool, and shipping them with the query would need a
second read path. So a replica whose search for sources gets no reply repeats it through six random nodes, and uses one that gets through
as a proxy for 10 s. The first such read takes about 1.5 s. On a large cluster with very few nodes that reach both sides, the sample can
miss them before the read times out.

## Two limits that were examined and kept

- **A partition during a pool's bulk write.** Followers get no copies of the bulk lane. The pool's next read on the other side then
  depends on a write without a reachable copy, and fails with its name, as the promises allow. Copies would not close the window, because
  no commit waits for a follower.
- **An acknowledgement after 0.25 s without a mirror.** That needs a search of the last 2 s which no node has answered for at least 0.7 s, and a
  second probe of all nodes without an answer. The ordinary search ends after the same 0.7 s of silence, so this case is no weaker.

## A new client behind a partial partition

A history at 60,000 rows a second had 8 reads that missed a write, with a notice, although its mirror reached both sides. The writes were at
a node that had just joined, so presumably the clients were new there. An announcement was relayed only after the first commit, and to two
nodes in each retry. It now goes through the two nearest nodes that answer: at once to all silent nodes, and after 250 ms to all that
have not replied. The commit does not wait for the second hop, so a read that overtakes that message still gets only the notice.
