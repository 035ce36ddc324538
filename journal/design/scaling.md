# Background traffic up to 1,000 nodes

## Problem

At 300 nodes and 60,000 rows a second, a node may send 1 MB and 400 messages a second. Each node pushes to each of the 100
replica sets once a second, so a push has about two rows. It also had the table's schema, and after any read a dependency
vector of 3 kB for each commit. [The manual](../../docs/performance-faults.md#simulated-clusters) has the current figures.

## Changes

Simulated with `rumordb-simulator scaling`, at 300 nodes. The figures are kB per second and node, for stores that only insert
and for stores that read before each write.

| change | traffic | before | after |
| --- | --- | --: | --: |
| The previous push of a stream is the zstd prefix of the next, and a list of vectors is stored as differences in columns (measured together) | deltas | 165, 877 | 98, 203 |
| A frontier stores timestamps as differences | frontiers | 109 | 79 |
| One mirror and compressed batches ([commit-log.md](commit-log.md)) | mirrors | 265, 374 | 39, 94 |
| all | total | 541, 1,364 | 221, 384 |

| option | why not |
| --- | --- |
| Send a vector as its difference from the origin's previous one | Every live entry changes between two pushes, so an entry costs about a byte either way. It needs the same state at the receiver as a prefix, which also removes schemas and repeated text. By reasoning. |
| Encode every entry of every vector in a list (the first version) | After 60 restarts most entries belong to closed origins and never change, and their encoding took 30% of the CPU of a fault run. Now only changes are stored. |

The prefixes take at most 64 kB for each stream, at each end. A restarted replica skips one push of each origin and pulls it.

## What limited us next

1. **Messages.** Pushes and their replies are two thirds of the node count per second and active origin: 400 messages are
   reached at about 450 nodes (interpolated). A session that writes faster than its commits become stable stays in a deferred
   origin once it is there, and each active origin has its own pushes. The measurements have one active origin per node. A longer
   push interval, or an aggregator between writers and sets, would be the next step.
2. **Boots.** A frontier is sent whole, 20 times a second. Each boot in which all 300 nodes write adds 300 entries and 87 kB/s:
   after four boots a node sends 482 kB/s, and it reaches 1 MB/s after ten (extrapolated). An isolation in which a node writes
   costs as much as a boot of that node. Omitting closed origins would remove this, and is not built.
3. **Vectors in pushes.** At 999 nodes, commits that depend on a whole frontier cost 977 kB/s in deltas. Our guess is that
   most pushes are empty there, so that few streams have a prefix after the 4 s of warm-up. We did not run it longer.

## A region cut off for 30 minutes

`rumordb-simulator region-cut`. The figures are the bytes between regions over the missing rows as zstd Parquet.

| version | 60 nodes, 3 regions | 60 nodes, 6 regions | 300 nodes, 3 regions | 300 nodes, 6 regions |
| --- | --: | --: | --: | --: |
| pulls as rows | 1.34 | 1.48 | | 1.98 |
| pulls as column segments | 1.06 | 1.28 | 1.22 | 1.74 |
| a query's demand expedites the push of a backlog, and does not duplicate it | | | 1.23 | 1.61 |

The small runs have 400,000 rows and one minute. With six regions, the cut-off side has published commits that no replica of
half the partitions holds. Its queries after the heal make those replicas fetch the backlog urgently, while it is also pushed.
The remaining excess over 1.5 is probably such duplicates; we have not traced it.

## The state machine during a region cut and its heal

On 300 machines, commits waited for seconds during a region cut and its reconciliation
([the run](three-hundred-machines.md#second-run-45bfe04-which-also-avoids-slow-nodes)). The first guesses were more origins and waits for
unreachable replicas. Neither appeared: 150 simulated nodes had 150 origins after a cut. The simulator's latencies could not show the cause,
since processors cost no virtual time, but its *profile* did. These are shares of its CPU time, measured with `perf` on a busy machine.

| cost | run | share | change |
| --- | --- | --: | --- |
| Each event copied one version vector for each node that had returned from an outage or a stall | `scaling --nodes 300 --cut-region --rows-per-second 120000 --boots 2` | 57% of 4 s of a wait for convergence; 28% of the first 240 s | It checks one awaited commit for each node: 7% of the whole run |
| Each event rebuilt three sets of the lagging nodes | the same | 8% | It does so after a change: under 3.3% |
| Each batch scanned the whole frontier for each unreachable node, for its conflict rule | `scaling --nodes 150 --cut-region --rows-per-second 150000` | 3%, and quadratic in the nodes | A binary search |
| `memcmp`, presumably of empty node sets, whose pointers dangle | `scaling --nodes 300 --boots 3` | 18% | An inline comparison; a frontier is a sorted array |
| Each event passed over the missing entries of all waiting reads | found by reading | | It does so after a change |

Two other observations of that run have simpler explanations, by computation. The extra writers sent 200 commits a second through four
connections, so any mean latency above 20 ms queues without bound in the driver. And 220 commits a second cost 440 messages, or 880 if each is
hedged, which with the pushes is near the 1,200 that one node sent. The delay of a hedge now doubles whenever the first mirror still wins.

## A grid for pushes

Pushes and their replies were 200 of a node's 293 messages a second at 300 nodes, and each replica applied up to 30 small forwards a second.

| option | why not |
| --- | --- |
| A longer push interval | It adds to the staleness, whose p99 was already 1.9 s. |
| One aggregator for each region | It would handle all rows of the region, and its failure would delay all of them. |
| A grid without common round times | A router gets ten messages at random times of a second, so it merges nothing unless it waits for most of that. |
| **A grid, with rounds at multiples of the interval on the wall clock** (the only one built) | Deltas take one more hop. |

| simulated, per node and second | 99 nodes | 300 nodes |
| --- | --: | --: |
| messages before, after | 384, 255 | 293, 122 |
| kB before, after | 384, 440 | 221, 259 |
| longest staleness with the grid alone | 0.90 s | 2.0 s |
| with gossip to one finger per round, in bursts, and a checkpoint at least every 100 ms | 0.75 s | 1.5 s; 1.75 s after three boots |

The grid alone made gossip slow. All nodes now publish at once and so gossip in step, and a change cannot pass both fingers of one round.

With the grid, 300 nodes in three regions caught up 4.7 s after a cut of 30 minutes, and sent 1.10 times the rows as Parquet. The last earlier
measurement, many changes ago, had 3.7 s and 1.23.

The random runs have too few nodes for a grid. A build in which two nodes suffice passed 900 seeds.

48 real processes on one busy machine, at 200 rows a second each, ran once with each build. Delta messages fell from 209 to 102 a second. The
thread that applies deltas fell from 5.2 to 3.5% of a core, and the network threads from 12.7 to 11.0%. Read leases added about 29 messages a
second. Commit p99 rose from 10 to 17 ms: all 48 nodes now push at the same moment on the same cores, and the newer build had an unoptimized SQL
layer. The run does not separate the two.

What still grows with restarts: a vector in memory, and the dependencies in the log record of a commit that has read. Gossip and cuts omit
closed origins.
