# Three billion sales on 300 machines

The first run with 3e9 wide sales on 300 virtual machines of 2 cores, after a rehearsal on 30. All figures are measured, in
single runs. The machines differ in speed by up to a factor of two, and their network runs in tunnels on their own cores.
`docs/performance.md` at commit fdb6bb5 has the table. Three builds ran on the same data:

| build | commit | measured |
| --- | --- | --- |
| A | 7e3c9b5 | the load, and queries without writes |
| B | 1f3e7e4 | the main query under writes, node faults, the burst, the region cut |
| C | B with the regional combiner and the relay | the other queries, the emptied node, forced shuffles |

## Drivers that only record

The driver used to recompute the answers when it ended. At 3e9 rows that takes minutes, during which 300 machines are paid
for. Stores and analysts on one client machine are also one client, so each query fetched all unpublished writes first.
Now several drivers each save a record, and `rumordb-bench verify` checks them together afterwards.

## The rehearsal on 30 machines (97cfdb8)

| finding | consequence |
| --- | --- |
| 1e7 divergent rows took 75 s to reconcile, at 1.5 MB/s for each node | Pulls now carry segments instead of rows. |
| Queries in the region that had been cut off stalled for 56 s after the heal | See [anti-entropy.md](anti-entropy.md). Build B still had it, for 27 s. |
| 200 commits a second cost a node 0.58 cores, and as much again in its tunnel; the main query went from 0.45 to 1.15 s | Commits are compressed, and go to one mirror first. |

## The load

Each machine generates every 300th row group, so all advance through the year together and segments keep narrow time ranges.
Generating and loading took 174 to 280 s, against 70 to 90 s on 30 machines with as many rows each. A chunk is divided among
ten times as many partitions, and applying the smaller blocks took 83 s of CPU for each node instead of 15.

## The main query

| query, build B under writes, one connection with a token | ms | operator CPU, s |
| --- | --: | --: |
| `count(*)` of `stores` | 36 to 51 | 0.2 |
| the same without a token | 112 to 139 | 0.2 |
| revenue by week, no join | 246 to 478 | 29 |
| joined with `stores` only | 528 to 726 | 40 |
| joined with `items` only | 1,271 to 1,674 | 106 to 115 |
| joined with both | 1,891 to 2,264 | 125 to 131 |
| joined with both, build A without writes | 1,076 to 1,435 | 115 to 120 |

A node sends 12 MB of keys and 5 MB of prices, and receives as much. In a profile of one node, the query threads have a third
of the busy samples, and the tunnel, the kernel's network code and our network threads nearly half. So the mean node needs
about 0.5 s on its two cores, and the slowest twice that. The lookup is a barrier: every scan waits for the slowest owner, and
the query then waits for the slowest scan. The cores were idle half of the time.

The operators take 39 ns for each row, against 21 ns on 30 machines. With ten times the items, fewer keys repeat within a
node, and the tables of prices outgrow the caches: probes and gathers were a third of the query threads' samples.

Not tried, in the order of the expected gain:

1. Scan the rows whose prices have arrived, instead of waiting for all owners.
2. Send 26-bit fingerprints instead of 64-bit hashes, with a checksum of the matched keys in the reply and the full keys as
   the fallback. That would about halve the bytes.
3. Give slow machines less work, by splitting a partition's scan among its replicas.

## A regional combiner

`top_items` and `distinct_customers_by_region` shuffled 6.7 and 5.1 GB of partial groups over all nodes. Two thirds of that
crosses links that carry 0.75 GB/s together. The planner now shuffles within each region first and merges there, if the
groups of all regions are estimated at no more than half of the rows. It needs more than 32 partitions, since it adds a stage.

| query | A, without writes | C, under writes |
| --- | --: | --: |
| `top_items` | 16.4 s | 4.4 s |
| `distinct_customers_by_region` | 18.1 s | 6.2 s |

The distinct count sends hashes of about 45 bits. Sorted values would need about 15 (computed).

## A relay for small dimensions

Every task fetched the 1,400 stores from 100 owners. Now one node in twelve fetches them, and passes them on. The join with
`stores` alone then added a median of 50 ms and 7 s of CPU to the query without a join, where it had added 300 ms and 11.5 s.

I expected the main query to gain the 0.6 s between the two lines of the table above. It gained nothing that I could see: its
last 14 samples had a median of 2.5 s, against 2.2 s before. By then the table had 5% more rows, and two more boots had
enlarged every version vector, so the runs are not comparable. In the 30 s after the restart the query took 4 to 15 s: each of
24 coordinators opened its connections, while all nodes verified their checksums.

## What the links between regions limit

`fact_join.sql` ships 19.5 GB. At 1 Gbit/s for each pair and direction that takes at least 17 s. It was cancelled after 55 s,
with the links full all that time; one node had sent twice its share, probably for hedged tasks. Without the limit it took 15 s.
During it and the forced shuffle, staleness rose to 15 s, because deltas share those links and nothing gives them priority.

The next steps would be to send only the keys that occur more than once, to stop hedging while the links are the bottleneck,
and to limit the exchange's rate between regions as reconciliation's is.

## Version vectors grow

After the third boot of all nodes, one node's frontier gossip was 610 kB/s. After the first it had been 230 kB/s. Closed
origins must leave the vectors before this fleet can be restarted regularly.

## Relays and cached dimensions

Two runs, each on new machines that fdb6bb5 loaded and a newer build then opened. Unlike the runs above, they have random customer ids,
100 price updates a second over 2,000 items, analysts in all regions, and a role for each connection.

### First run: relays, cached columns and the regional shuffle

All 323 recorded answers were exact. At 1.5 queries a second the main query shipped 40 MB instead of 3,590, and used 38 s of CPU instead of
76. Its median was still 1.0 s. `EXPLAIN ANALYZE` showed why: the median task took 150 ms and all messages 35 to 60 ms, but the last task
took 550 to 900 ms, mostly on the same four machines. One of them had 15% steal time and was 4% idle. Its tunnel, kernel and commits left
the query threads 0.56 cores, while an ordinary machine was half idle. At five queries a second, 60 queries took 36 s.

The roofline is 38 s over 600 cores plus one round trip of 30 ms: 0.09 s. The median machine would allow about 0.22 s.

### Second run: 45bfe04, which also avoids slow nodes

[The performance page](../../docs/performance.md#300-machines) has the table. fdb6bb5 ran once, first, and within 100 s of the load, so its
1.60 s may include compaction. The builds were not alternated. The median fell to 0.74 s; since the machines differ between the runs,
that is not a measurement of the avoidance alone. The busiest node had three times the mean CPU, against two in the first run. A replica
that takes a slow node's scan runs two whole scans, which sharing the scan would avoid.

What failed:

- **Overload sustains itself.** 1.5 queries a second on cold caches left up to 80 queries on a node, nearly all paused by admission control,
  with 1.6 GB reserved. Seconds after the clients were stopped, the query took 1.9, 1.3, 0.9 and 0.6 s. A paused node at that rate raised the
  wait steadily from 1 to 22 s, and five queries a second never recovered. The guess, from reading: a call for changed rows times out
  after 2 s, the task falls back to the full lookup, and each large fetch postpones the background fill. Nothing limits the queries in flight.
- **The region cut** began before that backlog had drained, so its figures do not separate the two causes. With the analysts restarted at
  0.5 a second, the cut-off region answered in 1.1 and 1.8 s, and the other two in 26 to 58 s. Only they had price updates. Their commits
  waited seconds too: one node sent 1,200 messages a second and grew from 1.1 to 2.4 GiB, and the price editor finished two minutes late.
  An earlier run of fdb6bb5, without price updates or a backlog of queries, had at most 11.6 s for a query and a commit p99 of 132 ms.
  This may be a regression, and needs a run of the cut alone.
- **Large groupings** timed out at 10 s, although similar ones took 5 s in [the first run](regional-shuffle.md). They followed the 20
  phrasings directly, whose new columns the caches may still have been fetching. Not profiled.

Not measured: one query in 18 s, a change of 10% of the prices, and the replacement of a machine.

## Shared scans and fewer messages

One cluster ran 7e36f50, fdb6bb5 and 91900df. [The performance page](../../docs/performance.md#300-machines) has the tables, and
[shared-scans.md](shared-scans.md) the changes. The median fell from 0.74 to 0.34 s, but on other machines, and no change was measured alone at this
size. On the same machines, fdb6bb5 had medians of 1.28 to 1.59 s.

A main query used 27 s of CPU and shipped 5 to 9 MB. The roofline is those 27 s over 600 cores plus one round trip of 30 ms: 0.075 s.
A backlog of queries now drains: five a second had a maximum of 4.5 s, and cold caches recovered within 12 s.

What failed:

- **The first region cut did not converge.** A machine had died 10 s before it. Queries of the majority took up to 53 s and then failed, and only a
  restart of all nodes ended the overload. [reconciliation.md](reconciliation.md#questions-to-returned-nodes-under-overload) has the cause and the second run.
  The dead machine's record of its commits was lost, so no later answer could be recomputed.
- **Restarts.** The first queries took 4 to 5 s in one run. In the other, which began about 15 s after the nodes, with two machines dead, they took 20 to
  31 s, with up to 213 retried tasks for a query. One failed, at a node to which 26 peers had not answered yet. That run was also the first with the limit on
  questions to returned nodes, so a regression is not excluded.
- **A change of 10% of the prices** slowed the main query from about 8 s after the commit until the run ended, 24 s later. Not profiled.
- **Large groupings.** Six of 20 new ones timed out at 15 s. Neither they nor the phrasings were compared with a second strategy.

Not measured: the forced shuffle's skew, the idle cost, the growth from 12 machines, and the history checker on 30 machines.

## Restarts, and release 0.1.0

The two builds alternated on the same machines, each with its own data directory. After a load or a restart of all nodes, and a warm-up of
at most 42 s, each ran 15 main queries at 0.5 a second. Their answers were not checked. The first query's target is 2 s.

| build | state of the cluster | first query of each region | median | maximum |
| --- | --- | --: | --: | --: |
| 0.1.0 | loaded | 1.3 to 3.7 s | 1.28 s | 1.6 s |
| 0.1.0 | restarted, one node down | 4.2 to 6.1 s | 1.59 s | 3.3 s |
| 7e36f50 | restarted, one node refilling | 3.8 to 5.0 s | 0.47 s | 0.83 s |
| 0.1.0 | restarted, one node down | 7.8 to 9.7 s | 1.43 s | 3.0 s |
| 91900df | restarted about 15 s before the first query, two machines dead | 20 to 31 s; one `58R01` | 1.10 s | 2.7 s |
