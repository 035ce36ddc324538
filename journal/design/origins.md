# Which origin a commit enters

## Problem

An origin is published in order, so a commit inherits the dependencies of all earlier commits of its origin. A lane had 13 origins, and
a heuristic with four levels of risk chose among them. It had been patched for four findings of the
[history checker](history-checker.md), and a fifth, AN, was open. Two faults remained:

- A session that alternated between two nodes shared origins with sessions that came from a third. When that node's region was cut off,
  the session's queries failed, although it had never read or written there.
- One `UPDATE` of 2e6 rows failed another client's queries of another table with `58R01`, without any fault.

## Options

| option | why not |
| --- | --- |
| A fifth level of risk | Risk is a prediction. A dependency on a healthy node is harmless until the partition begins. |
| An origin for each session | 1,400 entries in every vector, and more with each reconnect. |
| **Share an origin only if that adds no slow dependency; reuse it once its dependencies are stable** (chosen) | Vectors grow with the number of sessions that move between nodes at one time. |

Only the last was built. `OriginPool::finish_batch` asserts the rule for every batch, from the closure and not from the bookkeeping that chose the origin.

- **Inheritance also ran backwards.** The commits of a batch share one closure, so a commit gained the dependencies of a later one in the
  same group commit. A commit that adds a slow dependency now starts a new batch.
- **Best fit, not first fit.** With the lowest origin that admits it, a blocked session would move down whenever one became free, and
  block each of them until the heal. This was reasoned, not measured.
- **Chunks of a load share an origin.** Counting each as large would add an entry for each loading connection and node, and they wait for
  the same threads anyway. Within the bulk lane, only a commit that exceeds the lane's window of 48 MiB counts as large.

## The cost at 300 nodes

Simulated with `rumordb-simulator scaling`, at 6,000 commits a second, for each node and second. With `--roam`, every one of the 1,400 stores
sends each commit to one of two nodes, which is the worst case for the rule.

| | vector entries | pushes, forwards and replies | all messages | deltas, kB | gossip, kB | last commit stable after |
| --- | --: | --: | --: | --: | --: | --: |
| before | 300 | | 291 | 101 | 80 | 1.19 s |
| after | 300 | 214 | 291 | 102 | 80 | 1.19 s |
| after, `--roam` | 2,832 | 214 | 306 | 351 | 980 | 1.37 s |

Nine times the origins cost no further push, because the origins of a lane share their rounds and messages. They do cost bytes: 1.4 MB/s
exceeds the budget of 0.8, since gossip sends whole frontiers. Sending only the changed entries would need state for each peer, and was not tried.

With `--roam`, a third of the CPU time went into passing over each origin's 100 streams after every event. That pass is now repeated only after a
change or a deadline. Without `--roam`, the simulated node then took 31 ms of CPU a second instead of 40, in one run each on a busy machine.

Origins that a load or a failover had used stayed in every frontier and task until their node restarted. They are now retired into the base after 20 idle
seconds. Layers are never dropped, so each further retirement of an origin waits four times as long. The first version also retired the origins of a
wholly idle cluster, which broke the limit on idle traffic and saved nothing.

## Waiting for a replica

A replica refused a read after 3 s, whatever it was waiting for. So the author of a large commit could not read it for a while.

| option | why not |
| --- | --- |
| A longer timeout | Unreachable data must be reported within 10 s. |
| Wait while the origin's node is up | It may have lost its disk, or be up only for other nodes. |
| Wait while the replica's vector advances | One large commit shows no progress until it is applied, and other origins always advance. |
| **Wait while recent replies of other nodes cover everything that is missing** (chosen) | Four small requests a second to each source, from 1 s before the timeout on. |

In the simulator such a read survives a delay of 20 s, and fails within 2 s once its source is cut off.

With that, the backfill failed no query, but another client's query still waited for 24 to 28 s. Stack traces showed the *live* worker resolving
the large commit: the backfill's own session had asked for its rows, and whatever a query waited for was applied on the live lane. The bulk
worker now applies such deltas unless they are small, and the other client's slowest statement pair took 0.5 s, in one run on a busy machine.
