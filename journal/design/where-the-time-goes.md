# Where the time goes at full size

## Question

The target is 5e10 sales on 300 machines. [Thirty machines](two-years-on-thirty-machines.md) had those rows each, but a tenth of the fan-out, of the writes and of the chances of a slow machine,
and 17 times the items for each owner. Only the full size can tell how far the main query is from the hardware's limit there, and whether its time is computation, a long tail or coordination.

## Method

The machines are virtual, with 2 cores and 8 GiB, and their network runs in tunnels on those cores. [`sample_machine.py`](../../benchmarks/sample_machine.py) reads each machine's counters twice a second, and
[`summarize_time.py`](../../benchmarks/summarize_time.py) divides an interval with them. *Computing* is the CPU time of the node's query, cache and storage threads. *Sending* is that of its network threads.
*Other* is that of the tunnels, the machine's agent and the load client. *Stolen* is the time that the host gave to other machines, and *disk* the idle time with a disk request pending.

## First run: the load did not become visible

Commit 6d068a1d loaded 5e10 narrow sales through all 300 nodes at once, without the delay between regions. The run cost 305 core-hours, and never reached its queries.

| phase | half | 90% | last | limit | up to the 90% |
| --- | --: | --: | --: | --- | --- |
| generating 3.7 GB of Parquet | 59 s | 91 s | 199 s | | |
| storing 11.5 of 12.7 GB, counted from the same start | 847 s | 1,004 s | six had not after 1,400 s | about 300 s: 30 machines took 255 s for as many rows each | computing 37%, sending 19%, other 24%, stolen 11%, disk 0.5%, idle 9% (from 66 to 726 s) |

The machines were busy, so each needs less to do. On one node, the largest symbol was `KeyFilter::may_contain`, with 24% of the samples: 300 loaders of different speeds make the key ranges of many segments overlap.

The last machines were slower, and then faulty. Four of the six lost 20 to 42% of their time to the host. A bulk load advances once any replica has applied a chunk, so nothing made it wait for them.
A region reads a cut only if its own replica of each partition has it, or both others do, and two partitions had two lagging replicas. So after 23 minutes a query saw 1.2e10 sales, and a notice about the rest.
The laggards did not catch up, because [waits for visibility occupied them](../bugs/cluster/visibility-requests-on-300-machines.md). The logs grew meanwhile, and ten disks of 32 GiB filled.
I restarted nodes several times before I understood that, so the last figures are not those of an undisturbed load.

## Second run: the main job

Commit 2c4ddb8f ran on new machines. Since the first run, the waits for visibility were fixed, [loads skip interleaved key runs, and a first join looks each key up once](first-execution.md),
and [partial aggregates are merged](merged-partial-aggregates.md). Everything ran once, in the order of the table, and cost 330 core-hours. After the load, the regions had 30 ms and 1 Gbit/s between them, and 1,400 connections
wrote 60,000 rows and changed 100 prices of the most popular items each second. A query has 300 tasks, one for each machine, and `EXPLAIN ANALYZE` gives their end times.

| phase | limit | half | 90% | last | computing | sending | other | stolen | disk | idle | why the last were last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| generating and loading 5e10 sales | 190 s | 459 s | 500 s | 551 s | 29% | 11% | 30% | 7% | 1% | 22% | Slower machines: three of the last four had also been among the four slowest generators. |
| main query, first execution | 0.9 s | 13.8 s | 15.4 s | 27.3 s | 35% | 6% | 29% | 8% | 0.4% | 22% | The last three had 1 to 2% idle time and lost 13 to 17% to the host. One was still compacting. |
| second, which builds the partial aggregates | 0.3 s | 11.1 s | 14.3 s | 23.0 s | 38% | 5% | 24% | 6% | 0.3% | 27% | The last lost 41% to the host, and the next two 13%. |
| repeated, alone and warm: median of six | 0.03 s | 0.16 s | 0.19 s | 0.22 s | | | | | | | Other machines each time. Three of the six ended with a repeated task. |

The rows below are streams of queries from all three regions. The shares are over the whole phase.

| phase | queries | limit | median | p99 | computing | sending | other | stolen | disk | idle |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| the writes alone | | | | | 3% | 4% | 22% | 2% | 0.6% | 69% |
| 1.5 a second, the first 40 s | 60 | 0.03 s | 24 s | 61 s | 24% | 7% | 25% | 5% | 0.5% | 38% |
| 1.5 a second, from two minutes later | 81 | 0.03 s | 0.43 s | 0.90 s | 12% | 7% | 25% | 3% | 0.6% | 53% |
| 5 a second | 300 | 0.03 s | 0.29 s | 1.96 s | 9% | 7% | 25% | 2% | 0.5% | 56% |
| 30 a second for 25 s | 750 | 0.03 s | 3.0 s | 16.8 s | 18% | 12% | 31% | 4% | 0.3% | 36% |

All 216 answers at 1.5 queries a second were exact, which took `rumordb-bench verify` four core-hours. The later ones could not be checked, because one driver's record of its commits was lost.

### How the limits are counted

- **Load.** Each machine must generate its file, which took the median one 57 s, and take in 12.8 GB. No machine's link was measured, so I assume the 100 MB/s of a gigabit, or 130 s.
- **First execution.** A C kernel scans these columns in 3.2 ns a row, which is 0.27 s for 1.67e8 rows on two cores. The 65 MB of keys and prices that a machine exchanges add 0.65 s at 100 MB/s. The second execution needs only the scan.
- **Repeated.** One round trip between regions takes 30 ms. The new rows and the corrections need under a millisecond.

So the load is at 2.9 times its limit, the repeated query at 7 to 14 times, and the first execution at 30 times. None is within twice the limit.

### What stands in the way

1. **The first two executions compute too much.** They took 37 and 39 ns of CPU a row, twice what [one node alone](first-execution.md) needs. I had extrapolated 1.5 s from that node, and was wrong by a factor of nine for the median machine.
   The tunnels and the machine's agent took a quarter of each machine. The first execution also read 106 MiB/s from each disk, because the page cache was full of loaded data, and shipped 20 GB.
2. **Their tail is 40% of their time.** From 15 to 27 s the mean machine was 49% idle, while the slowest had 1% left. A standby replica has no dimension blocks yet, so presumably a repeated task cannot overtake a slow one.
3. **A repeated query mostly waits.** The median task ran for 60 to 91 ms in five of the six samples, with about 12 ms of CPU. In the sixth it ran for 19 ms, and that query shipped 3.6 MB instead of 11 to 16.
   So the wait is probably the fetch of the changed prices from their owners, in all regions, which a new cut needs. Pushing the changes ahead of the queries would remove it.
4. **Every query visits every machine.** At 30 queries a second the mean machine was 36% idle, but one slow machine was only 5% idle, and its queue is that of all queries. A thousand a second would need 0.5 ms for each task, or aggregates that are merged across machines beforehand.

### What failed

- **The first minute with analysts in all regions built a backlog of 61 s,** although four executions had already run. It drained by itself. I did not find the cause. [A priority inversion](priority-inversion.md) was fixed after this run, and may be part of it.
- **After a heal, queries took over a minute.** These times come from `system.query_history`, at 3 queries a second, because the drivers never finished.

  | period of 30 s | medians of its three intervals | maximum | errors |
  | --- | --- | --: | --- |
  | no fault | 0.16 to 0.18 s | 0.30 s | none |
  | one machine killed | 0.23 to 0.28 s | 0.61 s | none |
  | its region cut off too | 0.27 to 0.40 s | 5.4 s | `58R01` in that region, which lacked the dead machine's partitions |
  | after the heal | 0.66, 80 and 69 s | 93 s | the drivers cancelled most queries |

  Some machines of the healed region were saturated for 90 s, and one read 60 MiB/s from its disk, so they probably built their partial aggregates again. After the analysts had stopped, a query took 0.4 to 0.8 s.
  The driver of that region's stores had not ended a minute after its last write was due, so its commits were not checked.
- **The dashboard mix did not run at this size.** At 3 queries a second on cold indexes, two of 270 had ended after 130 s, and a node had 118 running queries. The search for one customer took 345 s of CPU.
  An index takes 3 bytes a row, or 500 MB for each column here, and all indexes may have about 500 MB together. They need to be on disk.

I did not run the large groupings, the stores or a rebuild on these machines.

## Third run: after the work on speed

Thirty machines cannot show whether the histories of changed prices, the shared executions and the early hedges hold with ten times the fan-out, the writes and the origins of a cut. This run asks that, and where the time goes now.

Commit 7d7b4d54 ran once, for about 325 core-hours. Unlike in the second run, **a fifth of the price changes were of unpopular items**, and the host took 12 to 18% of the machines' time instead of 2 to 8%.
The first queries ran half a minute after the load, without writes. No answer was checked, because the drivers did not finish.

| phase | limit | half | 90% | last | computing | sending | other | stolen | disk | idle | why the last were last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| generating and loading | 190 s | 487 s | 566 s | 934 s | 22% | 10% | 29% | 10% | 1% | 28% | The last two lost 44 and 48% to the host. |
| first execution, which also builds the partial aggregates | 0.9 s | 10.2 s | 11.3 s | 27.1 s | 35% | 3% | 22% | 13% | 1% | 26% | In the tail, the mean machine was half idle, and the two busiest lost 51 and 65% to the host. |
| second execution | 0.03 s | 0.09 s | 0.10 s | 1.05 s | | | | | | | One task ran for 0.8 s. |
| the next six, without writes: their median | 0.03 s | 0.07 s | 0.11 s | 0.35 s | 60% | 2% | 19% | 12% | 0.4% | 6% | The background builds of slopes and standbys had started. The median task ran for 4 ms. |

The first execution took 33 ns of CPU a row, and shipped 20 GB. So the second execution is 20 times faster than before, and the first is as slow.

### The cluster collapsed under writes

| period after the analysts began, at 1.5 queries a second | computing | sending | other | stolen | disk | idle | queries |
| --- | --: | --: | --: | --: | --: | --: | --- |
| 0 to 60 s | 45% | 10% | 24% | 12% | 1% | 8% | 21 of the first 24 ended, most in 0.6 to 3 s and two in over 40 s. **None that was due after 15 s succeeded.** |
| 60 to 200 s | 35% | 11% | 23% | 12% | 1% | 17% | They timed out, and a few failed with `58R01`. |
| 465 to 515 s, two minutes after the analysts and half a minute after the last write was due | 8% | 40% | 31% | 18% | 0% | 3% | A single query still timed out after 10 s. |

Between the last two periods, the schedule went on to 5 and 30 queries a second, and killed, paused and slowed one node each. I stopped the analysts then, and omitted the region cut and the phase of 300 queries a second.
The stores' drivers had not ended when I gave the machines back.

There were two stages. **Neither cause is established, and I do not know whether release 0.3.0 survives this workload.**

1. **Queries wait for busy machines.** At 175 s, no node lagged by 10 s or lacked 500 commits, and the histories had answered 131,319 requests against 1,384 at the owners. But a node had 59 running queries,
   and 83 machines were under 5% idle over the first 200 s. They wrote 17 MiB/s, presumably slopes. The first execution builds no slopes if the dimension has had no update for an hour, so until the background build ends,
   each changed price needs a search of the sales. A task waits for the slowest machine, and the standbys are building too.
2. **The network threads saturate, and stay so.** Later, the replication lag rose to over 500 s in all regions, and 273 machines were under 5% idle without any analyst. Each sent 8.7 MiB/s. The nodes that I read had 2,600 to 5,700
   requests at the `owners`, and under 700 from the history. `VersionVector::covers` and allocations led the profiles of the transfer threads. My guess is that a label below the history's floor makes each node's
   [background round](changes-ahead-of-queries.md) call all owners, ten times a second, which keeps the labels old. That would be a regression.

The next steps are to age the labels on a local cluster of 39 or more nodes and count the calls, to build the slopes before the analysts need them, and to run both builds on 300 machines with both kinds of price change.

### What stood in the way after the third run

- **The collapse above.** No warm latency under writes was measured at this size.
- **The first execution is at 30 times its limit.** Its tail is 58% of its time, and is the host's slowest machines. A repeated task on a cold standby cannot overtake them.
- **A repeated query waits for its slowest task,** at 12 times its limit. [Thirty machines](speed-on-thirty-machines.md) show that the early hedges do not remove machines that are always slow.
- The dashboard mix, 1,000 queries a second and a restart with saved partial aggregates were not run on separate machines.

## Fourth run: after the fixes of the collapse

The collapse grew with the square of the node count, and its fixes were found in the simulator and on local processes. Thirty machines did not collapse before them, so only the full size can show whether they suffice.
This run repeats the third with the same workload, and asks whether the joins now succeed under writes, whether an overload ends with its cause, and whether the answers are exact.

Commit a042a5a4 ran once, for 340 core-hours. The host took 4 to 7% of the machines' time, against 12 to 18% in the third run, so **the faster first execution is no gain of the code.**
The CPU shares of the load and of the first execution are those up to the 90%.

| phase | limit | half | 90% | last | computing | sending | other | stolen | disk | idle | why the last were last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| generating and loading | 190 s | 485 s | 542 s | 752 s | 22% | 10% | 30% | 7% | 1% | 30% | Slower machines: one of the last two took 220 s instead of 56 s to generate its file. |
| first execution | 0.9 s | 7.1 s | 7.7 s | 15.1 s | 41% | 3% | 12% | 6% | 1% | 38% | The last task was repeated only after 11 s. |
| repeated under writes, warm: median of six | 0.03 s | 0.075 s | 0.09 s | 0.18 s | 12% | 7% | 12% | 6% | 1% | 63% | Other machines each time. Three ended with a repeated task. The median task ran for 5 to 13 ms. |

| stream of main queries, under writes | queries | median | p99 | maximum | computing | sending | other | stolen | idle |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1.5 a second, the first minute | 90 | 5.4 s | | 56 s | 50% | 7% | 14% | 5% | 23% |
| the second minute | 90 | 0.28 s | | 6.9 s | | | | | |
| the next 90 s | 135 | 0.24 s | 0.70 s | 1.3 s | 12% | 7% | 12% | 6% | 63% |
| 5 a second | 150 | 0.26 s | 0.95 s | 1.0 s | | | | | |
| 30 a second | 750 | 0.30 s | 1.28 s | 1.5 s | 17% | 8% | 13% | 6% | 56% |
| 3 a second: one node killed; paused; slow | 75 each | 0.26; 0.18; 0.19 s | | 1.2; 1.4; 0.9 s | | | | | |
| 300 a second for 12 s | 3,600 | 0.83 s | 2.63 s | 12.9 s | 20% | 11% | 14% | 5% | 50% |
| 3 a second, a region cut off for 43 s | 135 | 0.16 s | 24 s | 27 s | 9% | 7% | 10% | 4% | 70% |
| from its heal on | 210 | **179 failed** | | | 17% | 34% | 32% | 15% | 2% |

All 1,705 answers that `rumordb-bench verify` checked were exact, among them the 31 that succeeded around the heal. It took four core-hours, and I omitted the phase of 300 a second.
So the collapse under writes is gone, and the warm median is at eight times its limit. Commits had a median of 37 ms and a p99 of 189 ms before the faults, and were visible after a median of 1.6 s.

### What failed in the fourth run

- **The heal started a second collapse.** Each node had about 100 running queries, the histories answered nothing, and each node asked the owners 60 times a second. The lag grew by a second each second although no commit was missing,
  and a fifth of that run's writes were never sent. Two minutes after the last client had gone, a node still sent 5 to 9 MB/s of queries' messages and 3 to 23 MB/s of control messages, and a query timed out. An `ADD COLUMN` ran 45 s after the heal, when the collapse had begun.
- **The first minute of price changes is slow.** The first queries ended together after 15 s. A few later ones waited for 20 to 56 s and ended together too, while equal ones beside them took under 2 s. [Their coordinators had another join order](../bugs/limits/join-order-of-a-few-coordinators-built-a-second-view.md).
- **Six queries in the cut-off region waited for 15 to 27 s,** and ended at one moment. They had the same coordinators.
- **Two idle queries spent 5,005 ms in messages and queues** after a repeated task, which [was a timer](../bugs/limits/stalled-short-task-waited-for-an-idle-node.md).
- **The commits of n4 fell behind** throughout the first 265 s, by up to 34 s, although its log reported only one slow write. [They were those of one connection](../bugs/limits/one-connection-fell-behind.md).
- My guess from the third run was wrong for that run: its requests at the owners had stopped growing, and its load was 12,000 to 18,000 control messages a second at each node. I had not compared the counters that I had fetched.
- The dashboard mix, 1,000 queries a second and a restart of all nodes did not run, because the cluster had collapsed.

## Fifth run: the heal

The second collapse did not repeat on 39 local nodes, and the causes of [its replication side](../bugs/cluster/collapse-under-writes.md) and of [its lost histories](../bugs/limits/histories-lost-after-a-heal.md) are partly inferred.
It grows with the numbers of nodes and origins, so only 300 machines can show whether the fixes suffice. This run asks that with the full write rate and all items, but with 6e9 sales, which load in a fifth of the time.

Commit 0f24d66b ran once, for 105 core-hours, at three queries a second. All 510 answers were exact, no write failed, and each region sustained its 20,000 rows a second with a commit p99 of 142 to 165 ms.

| phase | queries | median | maximum |
| --- | --: | --: | --: |
| the first 45 s of writes and price changes | 135 | 0.19 s | 2.6 s |
| 45 s, in which a region was cut off for 43 s from the eighth second on | 135 | 0.15 s | 2.3 s |
| the 30 s with the heal | 90 | 0.16 s | 4.2 s |
| the next 50 s | 150 | 0.15 s | 1.9 s |

The three nodes that I read had no lag 14 s after the heal, and had asked the owners at most once. **This does not show that the full size is fixed:** each machine had an eighth of the sales, no other fault preceded the cut,
and commit a042a5a4 never ran at this size. The final [limit on the bytes of a history](../bugs/limits/histories-exceeded-the-memory-limit.md) came after this run.

## Sixth run: the heal at full size

The heal has not run at full size since it collapsed there, and [the second view of a few coordinators](../bugs/limits/join-order-of-a-few-coordinators-built-a-second-view.md) was fixed on local processes only.
This run asks whether the first minute, the cut and the heal still stall with 5e10 sales, what rate 300 machines sustain, and where the time goes now. Thirty machines [had no stall at a heal](stalls-on-thirty-machines.md), so they cannot answer that.

Commit c2c646a0 ran once. With the two attempts below, that cost 480 core-hours. The host took 3 to 6% of the machines' time before the heal. The CPU shares of the load and of the first execution are those up to about the 90%.

| phase | limit | half | 90% | last | computing | sending | other | stolen | disk | idle | why the last were last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| generating and loading | 190 s | 439 s | 494 s | 629 s | 22% | 9% | 30% | 5% | 1% | 34% | The last, n52, took 163 s instead of 51 s to generate its file. |
| first execution | 0.9 s | 9.0 s | 10.6 s | 15.5 s | 36% | 3% | 21% | 6% | 0.5% | 34% | The last task ran for 13 s and the median one for 6 s. In the tail, the mean machine was 64% idle. |
| repeated under writes, warm: median of six | 0.03 s | 0.06 s | 0.08 s | 0.12 s | 8% | 7% | 21% | 3% | 0.6% | 61% | Other machines each time. The median task ran for 3 to 8 ms, and the longest for 44 to 107 ms. |

| stream of main queries, under writes | queries | median | p99 | p99 without n52 | maximum | computing | sending | other | stolen | idle |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 3 a second, the first minute | 180 | 0.23 s | 37 s | 1.6 s | 61 s | 12% | 6% | 21% | 4% | 56% |
| the second minute | 180 | 0.16 s | 36 s | 0.86 s | 60 s | | | | | |
| the third minute | 180 | 0.15 s | 37 s | 0.60 s | 60 s | 8% | 7% | 21% | 3% | 61% |
| 30 a second | 750 | 0.19 s | 21 s | 1.04 s | 32 s | 13% | 7% | 22% | 3% | 55% |
| 3 a second: one node killed; paused; slow | 75 each | 0.16; 0.15; 0.18 s | | | 0.7; 1.3; 0.9 s | | | | | |
| a region cut off for 45 s | 150 | 0.14 s | 2.2 s | | 2.6 s | 6% | 6% | 16% | 3% | 69% |
| from its heal on | 300 | **274 failed** | | | | 12% | 37% | 32% | 15% | 3% |
| five minutes after the heal, without clients | | | | | | 4% | 49% | 27% | 10% | 9% |

All 1,691 answers of these streams were exact. The first minute's median fell from 5.4 to 0.23 s, and the cut's maximum from 27 to 2.6 s, which confirms the fix of the join order.

### What stands in the way

1. **[The heal still collapses](../bugs/cluster/heal-collapses-at-full-size.md).** The fifth run's success did not carry over to the full size.
2. **One coordinator's queries waited for three minutes.** Every wait of over 3 s before the heal was at n52, which had no idle time throughout. The last ten ended in the same second, 214 s after the start, and one of those had
   scanned 4 million rows with 1.9 s of CPU. So they waited for one event on that node, perhaps a build of low priority, and no other replica took that work. The cause is unknown, and I tried no fix.
3. **The warm p99 is 20 times the limit, and the median five times.** Of the median's 0.15 s, the tasks take 0.12 s: half end after two round trips, and the last third is the tail. The machines are 61% idle, so a query waits for messages and for the slowest of 300.
4. **The first execution is at 17 times its limit.** Its median task computes for 6 s, where the kernel needs 0.27 s, and each machine reads 152 MiB/s from its disk. Its tail is a third of its time.
5. **Dashboards** [overload thirty machines at three a second](stalls-on-thirty-machines.md). They, and rates above 30 a second, did not run here, because the cluster had collapsed. The fourth run had a p99 of 2.6 s at 300 a second.
