# Reconciliation after a region cut, and the refill of an empty node

## Problem

The first runs on real machines were far from the targets. With 1e7 divergent wide rows, 6 nodes on 8 cores had not
reconciled after 90 s, and meanwhile the commit p99 was 31 s. 30 two-core machines took 75 s. A short run sent 1.71 times
the rows' size as zstd Parquet, partly because the rows written during a slow reconciliation must be pulled too.

All runs are `benchmarks/measure_region_cut.py` or `measure_replacement.py`, once each.

## What a pull carries

A pull decoded each stored row to values and compressed them as rows. The receiver encoded them as a segment again, under
the lock that live deltas need.

| option | why not |
| --- | --- |
| Copy whole segment files | A file of 2.5 million wide rows is 200 MB, which live deltas would wait behind. It also holds no exact range of any origin. |
| Transpose the rows before compression | Fewer bytes, but the same conversions on both nodes. |
| **Cut a segment of 2 MiB out of the stored ones** (chosen) | Only the pages of long values are copied as stored; integer columns are encoded again. |

| 6 nodes on a busy shared machine | divergent rows | covered after | times Parquet |
| --- | --: | --: | --: |
| rows | 1e6 | 13.6 s | 1.71 |
| segments | 2e6 | 2.4 s | 1.06 |

In the simulator, with one row per commit and partition as at 300 nodes, the ratio fell from 1.55 to 1.06. A row now costs
about 0.6 µs at the supplier and 0.25 µs at the receiver.

## Sharing a link

Each node had a fixed share of 100 MiB/s for its whole region. By calculation a replaced node of 300 would have needed
40 minutes for 2.4 GB. The budget is now for each pair of regions, and is divided among the nodes that gossip shows as
lagging or recovering. A node with two remote peers alternates between their links.

## Commits that waited

Two causes of the 31 s were found by reading, and were fixed together with the new pulls, so their own gains are unknown.
The commit p99 during reconciliation fell to 135 ms, against 85 ms afterwards.

- If the in-sync replica missed one timeout, a push stream fell back to the sequence of a lagging one, and writes then
  waited for that whole backlog. Such a stream now counts as reconciliation, which no write waits for.
- The heal releases hundreds of log files, and the thread that writes commits removed all of them at once.

The thread that applies pulls had a low priority while it held the storage lock. On saturated cores the history checker saw
live deltas wait for seconds, so it now has the normal priority, and the rate limit paces it.

## Queries that waited

With reconciliation down to 15 s, the median query during it still took 3.0 s instead of 0.5 s, and one failed.

- The scheduler ignored which replicas lag. Scans and lookups now avoid a node that has lagged for a second. Avoiding it
  at once was rejected: a brief lag costs less than a second task on another replica.
- A hedge could still go to such a node, and made it pull its backlog past the rate limit.
- A killed node often loses a batch that its mirror has, and does not know that batch's client. It therefore answers the
  question about any client's last writes with its whole stable cut. After the heal, that cut from the other side made every
  query without a token unreadable. Such an answer now counts as none, with the usual notice. Short runs had not shown it,
  because they reconciled within the 3 s that a replica waits.

With these changes, a cut of 200 s with 1e7 rows reconciled in 8.8 s. No query failed, and the query p99 was 1.2 times
normal, but the commit p99 was 2.7 times. Two runs of 30 minutes also missed the factor of 2: queries had 2.2 and commits
1.8 at commit 27c3485, and 2.05 and 2.6 at 3c36bdb.

## Yielding to queries and commits

To repeat the storm in 100 s, 6 nodes took the 1e7 rows in 25 s on 32 idle cores, and were then confined to 8 for the heal. One run each:

| | reconciled after | query p99, against afterwards | commit p99, against afterwards |
| --- | --: | --- | --- |
| 32 MiB/s; log files removed outside the commit thread | 7.5 s | 448 / 258 ms | 13.2 / 8.6 ms |
| 16 MiB/s; also short time slices for commits | 16.2 s | 380 / 190 ms | 7.3 / 5.1 ms |

In the first run, supplying pulls took 8 s of CPU, applying them 3 and sending them 3, all at a higher priority than the 10 s of
the queries. The latency by second shows two phases.

1. While each side reads its own frontier, queries only compete for cores: 330 ms at the full rate, and 140 to 220 ms at half of it.
2. The larger side has less to pull, so it can read the joint frontier at half time. Four nodes then scan six partitions, and
   the pulled segments are not yet merged, so their keys are looked up one segment at a time. This gave the maximum of both runs,
   and lasted until the merges had ended, 4 to 5 s after the reconciliation.

So a backlog is pulled at 16 MiB/s, and only a refill or a layout change at 32. Pulls are supplied below the priority of queries,
and blocks are merged 1 s after the last one instead of 3 s. At 300 nodes the link's share is about 2 MiB/s for each node, so the
lower limit does not apply there.

The full cut of 30 minutes on 8 cores, as p99 in ms. Runs 1 and 2 pulled at 32 MiB/s, and run 3 at 16. Each had another machine and build.

| period | query, run 1 | run 2 | run 3 | commit, run 1 | run 2 | run 3 |
| --- | --: | --: | --: | --: | --: | --: |
| before the cut | 285 | 337 | 345 | 12.6 | 14.0 | 14.2 |
| during the cut | 325 | 353 | 376 | 13.8 | 13.0 | 10.1 |
| reconciling | 451 | 903 | 832 | 14.3 | 44.6 | 20.8 |
| afterwards | 203 | 441 | 436 | 7.8 | 17.2 | 9.5 |

Run 1 reconciled in 8.3 s, and run 3 in 16.8 s.

The uneven scan of the second phase remains. By calculation it costs a factor of 1.33 on these 8 cores, and of 2 on separate
machines, unless the two replicas divide the third partition between them. That was not tried.

## Queues on the links

On 300 machines the main query took up to 11.6 s while 1e8 rows reconciled, and the backlog took 86 s. A node there pulls only 2 MiB/s,
so CPU time was an unlikely cause. Reading gave two others.

1. The rate limit held only on average. All three partitions of a node asked for 2 MiB at once, and a reply was charged when it arrived.
   A node's share of a link is 1.25 MB/s, so such a burst occupies it for 5 s, and query messages queue behind it.
2. A node that had caught up got scans again while most of its region lagged. It then had to look up its join keys in other regions.

| option | why not |
| --- | --- |
| A lower rate | The bursts stay as large, and the backlog takes longer. |
| Pulls of 32 KiB | Each becomes a segment of 400 rows, with a version vector of 3 kB in its request. |
| A fixed pacing rate on the socket | It does not yield when queries need the link. |
| **Pulls take turns, and the receiver fetches each with one window in flight** (chosen) | The window needs the link's capacity, which is now a setting. |

`benchmarks/measure_shared_links.py` gives six local nodes the fleet's link share and backlog for each node, without its 30 ms of delay. It
times `count(*)` in two regions. Compilers kept the machine's load average between 80 and 230.

| | reconciled after, s | slowest query, s |
| --- | --- | --- |
| fdb6bb5 | 85, 80, 74 | 3.2, 3.5, 3.2 |
| with turns and windows | 47, 71, 46 | 0.20, 1.0, 0.26 |
| the same, with the default setting of 50 times the real capacity | 46 | 2.3 |

The run of 71 s fell into the highest load. fdb6bb5 has no such setting, so its rate limit did not apply here as it does on the fleet, and the
last row is the like-for-like comparison. I did not find out why that row reconciles faster than fdb6bb5. The two mechanisms were not measured apart.

For the second cause, queries avoid a region while more than a twentieth of its nodes, rounded up, have a backlog. That needs more than six
nodes, and its gain was not measured. Thread priorities and compaction are unchanged.

## Questions to returned nodes under overload

On 300 machines, a node died just before a region cut with 660,000 rows a second. The cluster did not finish reconciling. Two minutes after the
writes had stopped, a node still sent 4,400 control messages and 16 MB a second, and its profile was mostly the encoding and merging of frontiers.

By reading, these were the questions for a returned node's last commits. A node is asked after each outage or stall, and each reply carries a whole
frontier. All open questions were repeated every 500 ms, and again whenever one more node returned. Overload delays the replies and causes more
stalls, so it sustains itself. A node now sends at most 64 such questions a second, and first to the nodes that have waited longest. After the
return of 200 nodes, the notices last up to 3 s longer (computed). The simulator cannot reproduce the overload, since processors cost no virtual time.

The cut was repeated with that limit, and with two dead machines. No query failed, every replica covered all commits 68 s after the heal, and the digests
then converged. Two sampled nodes sent 52 and 148 control messages a second while they reconciled. Three queries in the region that had been cut off took 10 to 15 s,
which was not profiled. `requests_to_returned_nodes_are_rate_limited_and_reach_all` tests the limit on the state machine alone.
`overloaded_nodes_answer_all_requests_within_20_seconds` gives 300 nodes a fixed rate of messages each. Without the limit their queues have not emptied by then, and both tests fail.

A second cost of the first run remains. A replica whose peers lack a commit demands it from the log, and the log's node decodes up to 8 MiB of whole
commits to serve one replica set, which has a hundredth of their rows.
