# Suspending a failed node

## Problem

No replica of a failed node was rebuilt until an operator ran `remove-node --dead`, and added nodes waited at 99% for it. On 300 machines one is
nearly always down. That command cannot run automatically, because it voids the acknowledged writes that only the node has.
[Membership](../../docs/internals/membership.md#suspension) describes the result.

## Options

The rejected options were only reasoned through, except where a figure is given.

| question | option | why not |
| --- | --- | --- |
| What happens to the node? | An automatic `--dead` | It voids writes, ends the notice and cannot be undone. |
| | A fourth replica outside the layout | It needs a second mechanism for placement, pushes and release. |
| | **A counter in the layout state, which leaves the node out of layouts and phases** | |
| Who decides? | Any node whose timer has ended | With one failed link, that node suspends its peer every 15 minutes. It also cannot know whether the receivers have disk space, and a full disk forces purges. |
| | A receiver cancels a rebuild that does not fit | The change that undoes it waits for the node that is down. |
| | **Each report round carries the intersection of its nodes' approvals** | It costs one byte in each gossip message. |
| Where does a returned node go? | Wherever the load is lowest | In a model of 300 nodes, 100 replica sets became 210 after 300 failures, and the node copies everything. |
| | To a stored layout without suspensions | A node that is added meanwhile would be rebalanced twice. |
| | **To the partitions that were recorded with its counter** | After 100 failures, of which three overlap, there are 100 sets. |
| How does a frontier show that the node lacks a commit? | `is_on_every_node` is false during any suspension | Each reader of lagging sets needs that rule, and after a restart it is also false for old commits. |
| | **Entries list the node as lagging, as before its suspension** | |

The record of partitions merges with the counter. In the totally ordered part of the state, two nodes with different members would derive
different states of equal rank, which never converge.

## What failed

**Retiring origins without the suspended node.** I first let the bases advance without it, so that messages stay small during a long suspension. Three of the first 40
seeds then failed: a session moved to the suspended node, which was still cut off, with a token whose base that node lacked. Its write would be refused because of a network
partition. So retirement still waits for every member, as purges do, and a frontier grows by one entry for each restart until the node returns or is removed.

**Naming the node with the only copy.** `status` first named a suspended node only if both other replicas lacked a commit. That missed two suspended nodes which share it.

## Results

`rumordb-simulator faults` suspends nodes from seed 4000000000 on, by the timer and by request, and ends their outages in every phase. Each run then cuts one node off, which keeps
writing, and requires a rebuild within 60 s. The 120 seeds from 4500000000 had 103 such rebuilds, 194 returns during a change and 781 finished changes. They passed, and so did
700 further seeds after later changes.

I then removed rules to see whether a test needs them. No scenario needed the rule for the frontiers of a node that writes to the old layout alone: the commits of its isolation list
every node as lagging anyway. One that writes just after the heal now fails without it. The handover during a change is needed by no scenario and by none of 100 seeds. It comes from a model in which two
suspended nodes can hold two replicas of every partition, which takes further faults in a real layout.

A node that returns with its disk fetches no delta if nothing was written meanwhile. The duration of a rebuild at full size was not measured. At the limit of 32 MiB/s, a replica of
15 GB takes 8 minutes, and three nodes copy one each.

## Writes during the return

A returned node first refused all clients with `57P03`, as a new node does. So the heal of a network partition refused the writes that the partition itself had not. It now has the
state of a node that refills a lost disk: it takes writes, fetches unknown tables from a peer, and fails queries with `58R01`. That state was already tested, and needed three further rules.

| rule | reason |
| --- | --- |
| It confirms no hiding commit. | A node without replicas counts as holding the whole frontier. It would confirm a `TRUNCATE` that its catalog lacks, and then write to the purged table. |
| `switching` does not count it as leaving. | That phase waits until the writers of a leaving node are idle. |
| It keeps its old replicas in `dropping`. | They hold the catalog for a restart, and it gets them back in the next layout. |

## A removal beside a suspension

`switching` waited until the mirrored commits of a dead node were published. One that depends on a commit of a suspended node, or follows a gap, needs that node. Sealing without it would void
writes that it may hold. So the phase stops waiting after 15 s, and the mirrors keep those commits. The notice about the suspended node lasts as long as they are invisible.

## What remains

A returning node answers no query until it is in the layout again. It could coordinate them, but scans of replicated tables and the catalog at a cut need a local replica.
