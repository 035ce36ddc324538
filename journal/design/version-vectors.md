# Version vectors: what identifies a write, and what a query reads

## Problem

The system must tell concurrent writes from ordered ones, give a query one causally closed cut across all partitions,
and give a client its own writes, without a coordinator and with 1,400 clients.

## What we studied

We read excerpts of each.

| source | what it says | what we took |
| --- | --- | --- |
| [Dotted version vectors in Riak](https://wombat.me/posts/dvv/) | Entries per server keep vectors small, but one vector for all values of a key cannot track the clients behind a server, which causes false siblings. A dot names the one write that made a value. | A commit has a dot, `(origin, sequence)`, apart from its dependencies. Rows store only the dot. |
| [riak_kv 679](https://github.com/basho/riak_kv/issues/679), [1094](https://github.com/basho/riak_kv/pull/1094), [1643](https://github.com/basho/riak_kv/pull/1643) | A node that lost data reissued counters, so peers discarded its new writes as old. The fix gives an actor a new epoch when it detects the loss; a further case was fixed two years later. | No detection is needed for safety: every boot opens origins with a new random id. |

## Options

| option | why not |
| --- | --- |
| a vector per row | It says nothing about other keys, so it gives no cut, and it is larger than a narrow row. |
| an entry per client | 1,400 entries, and more with every new client. |
| an entry per node, with a stored counter | An old disk reuses ids. |
| one scalar stable time | One unreachable node stops it for everyone. |
| **an entry per origin** (chosen) | The same vector is a replica's state, an anti-entropy request, a session token and a query's cut. It grows with each boot that writes. |

These were compared by reasoning; only the last was built.

## Decisions

**A frontier is durable before a query sees it.** The first version stored the merged frontier and chose the stable one
afterwards. The first random simulation showed the stable frontier decreasing across a restart: the choice depends on
which nodes are down, and a booting node presumes that all are up. The checkpoint now holds the choice. It shares the
commit log's fsync. If that write fails, queries keep the last durable choice ([damaged-disks.md](damaged-disks.md)).

**A blocked origin asks for its dependency.** A session that alternates between nodes makes a chain in which each commit
is published only after the previous one. By gossip alone each link takes a round, and the chain grows faster than it
shrinks. Simulated with 500 commits in 0.8 s over three nodes (`a_session_that_alternates_between_nodes_does_not_fall_behind`):

| variant | the last commit is visible after |
| --- | --- |
| gossip only | 12.5 s |
| a question to the dependency's node (chosen) | 0.16 s |

**Dependencies are checked per batch.** Coarser units would save memory while an origin is blocked, but can deadlock:
A's unit waits for a commit of B that depends on an earlier commit in the same unit. A batch cannot, because none of its
commits is acknowledged before the batch is complete. A holder keeps only the entries that the frontier lacks.

**The frontier also releases the log.** An entry lists the nodes that lag, so every holder can count the copies. Mirrors
need no message from the origin, which may be dead.

**An old disk is detected by the same entries.** If the frontier says that a node holds a commit and it does not, its
disk is old. This also works for a node that never wrote, and so has no origin to compare.

**A deferred origin is chosen by risk.** The first rule took the least recently used of four. The history checker showed
one roaming token with an unavailable dependency entering all four within 2 s; then sessions that had never left the node
lost all their reads. Ordinary sessions use deferred origins all the time, because their tokens hold the readable
frontier, which is ahead of the stable one. Now two origins take only commits whose dependencies are readable or local,
and commits that depend on an unresponsive node are kept apart from those that only wait for gossip.

**A crash looked like an old disk.** Under load a mirror often has a batch that the killed node had not written, and in
one run of the checker three of three restarted nodes recovered. Own commits now count as evidence only if they are over
2 s after the disk's last one. This is a heuristic. It does not affect I6: an undetected old replica is one that lags.

## Cost

Simulated at 300 nodes and 6,000 commits a second, with the command in [anti-entropy.md](anti-entropy.md):

| session tokens | bytes per second and node |
| --- | --- |
| only the session's own writes, as for a store that inserts | 178 kB |
| the whole stable frontier, as after any read | 947 kB |

A batch or delta stores a vector once, however many commits share it, but every push that has rows repeats it: about
3 kB, 87 times a second and to three replicas. [scaling.md](scaling.md) describes how differences removed most of that.
Omitting closed origins is not built, so vectors grow with each boot that writes, by one entry for each origin that it uses.

## Do the checks detect faults?

We planted six bugs and ran `cargo test --release -p rumordb-replication --test simulation`.

| bug | failing tests |
| --- | --- |
| no fsync of the log | 6, among them the random faults |
| publishing without the dependencies | 3, among them the random faults |
| releasing the log without counting replicas | 5, among them the random faults |
| acknowledging without a mirror | `a_node_acknowledges_alone_only_while_no_node_responds` |
| no detection of an old disk | `an_empty_or_old_disk_answers_only_after_catching_up` |
| no clients in the checkpoint | none; we then added `a_clients_last_write_outlives_its_log_file_and_a_restart` |

Without a planted bug, the random faults pass with `SIMULATION_SEEDS=0..2000`. Each seed runs 1 to 9 nodes under loss,
duplication, partitions, one-way links, pauses, power losses, failing fsyncs and at most one old or empty disk.
The simulation has grown since: see [simulation.md](simulation.md).
