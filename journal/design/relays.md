# Dispatching and merging through relays

## Problem

On 300 machines a query without `items` needed 0.04 s of the cores and took 0.33 s. The coordinator made 300 calls for the scan,
then 17 for a stage that merged the partial aggregates, which all passed through it twice, and then sent 300 messages to release the
query. A round trip costs those machines 0.2 to 0.5 ms of CPU, so the calls alone are 60 to 160 ms on one node (computed). A client
without a token paid for [299 more](clients-without-tokens.md).

## Options

Only the last was built.

| option | why not |
| --- | --- |
| A coordinator in each region, with a scheduler of its own | It does not know which replicas in other regions are idle. The top cannot tell a slow member from a slow coordinator, so a hedge repeats a whole group. |
| Tasks push their outputs to a merge task that was started in advance | A retry must be announced to that task, and it must then decide which attempt counts (I7). |
| **Relays only carry and merge; the one scheduler still sees every task** | |

A merged output is accepted only if the scheduler would accept each attempt in it. Otherwise the coordinator asks the relay for the
separate outputs. The 1,000 seeded schedules of the scheduler's model run with relays too, and reach that case.

## Results

Measured with the main query on 99 local nodes and 3e6 sales, on a 32-core machine with a load average above 100. One binary ran both
designs alternately, three times 15 queries each. The figures are the coordinator's, for each query. Its CPU time includes planning,
its own scan and its background work.

| design | query messages sent | kB sent | CPU, ms | median latency, ms |
| --- | --- | --- | --- | --- |
| direct calls and a merge stage | 204, 205, 206 | 283 | 43, 40, 43 | 174, 157, 158 |
| relays | 28, 26, 25 | 26 to 27 | 23, 19, 21 | 182, 136, 154 |

The latencies do not differ there: all nodes wait for the same busy cores, and no link has a delay. The same cluster, eight queries
after each fault, every answer checked:

| fault | member, ms | relay, ms |
| --- | --- | --- |
| SIGKILL | 132 to 242 | 172 to 284 |
| SIGSTOP | 190 to 279 | 442 to 490 |

## What went wrong

- **A paused relay delayed all eight queries,** not one. Each ended through its hedges before a probe had timed out, so the coordinator
  never suspected the node. It now suspects a relay whose batch was overtaken.
- **Rows in requests crossed the network twice.** A small shuffle travels inside the tasks' requests, and a test of the balance
  of bytes found relays with twice the mean. A task with more than 16 KiB of them is now called directly. Broadcast rows and join keys
  are equal for all tasks, and travel once for each batch.
- **Hedges caused probes.** A node that had finished its task counted as silent once it got another, so 100 retries sent 100 probes
  in the model. Silence now counts from the retry.

## Persistently slow machines

The first run on 300 machines (5284c8c, under writes) had a median of 1.0 s. Messages and queues took only 35 to 60 ms of that, and the
median task 150 ms. But the last task took 550 to 900 ms, mostly on the same few nodes: machines of half the speed, on which commits
and the network left the query threads a quarter of two cores. Hedges started after about 500 ms or not at all. At 5 queries a second
those nodes' queues grew without bound, and the median was 22 s. I had expected hedging to suffice.

| option | why not |
| --- | --- |
| Each coordinator remembers slow nodes | The 72 coordinators each ran a query in 48 s. |
| Run the task on a second replica from the start | The slow node stays saturated, also as a relay and as an owner of dimensions. |
| **The relay, which sees every scan of its group, tells all nodes** | |

Three changes came with it, and none is measured alone. The combiner runs as a short query of its own, so that admission control does
not pause it. A late task may be hedged on a replica whose batch has not yet reported, since that replica has most likely finished. And a
fifth of the tasks may be hedged for being late, instead of a tenth.

On 99 busy local nodes, a member that ran for 5 ms in every 275 was reported after three queries (411, 527 and 387 ms), and the next
17 took 193 to 327 ms. A relay that was slowed in the same way never reported itself, because all its members seem equally late to
it, and 12 of 20 queries took 480 to 607 ms. So the coordinator now reports a relay whose batch was overtaken. One more run, on a less busy
machine, with every answer checked:

| fault | first queries, ms | later queries, ms |
| --- | --- | --- |
| slow member | 132, 124, 130 | 44 to 101 |
| slow relay | 412 | 37 to 73 |
| paused relay | 613 | 41 to 50 |

## Not built: replicas that share a scan

A query waits for its slowest replica set. If the three nodes of a set shared their three scans perfectly and at no cost, a set would
take the harmonic mean of their times. Computed for 100 sets, as the median of 500 random fleets:

| time of a machine | slowest machine | slowest set |
| --- | --: | --: |
| uniform between 1 and 2 | 2.00 | 1.88 |
| 2 for a third of the machines, else 1 | 2.00 | 2.00 |
| 2 for one in twenty, else 1 | 2.00 | 1.50 |

So sharing gains at most a quarter of a scan of about 0.1 s, and the replicas are a round trip of 30 ms apart. It would gain more
for long scans, and a quarter while a node or a region is down. A machine that is far slower than the rest is hedged instead: its relay
reports it after twice the median of its group, or 80 ms more than that median if that is later.

## Small aggregates

In a profile of the coordinator of two small aggregates on 12 nodes, binding had 7% of the samples, planning 19%, decoding plans 4%
and system calls 26%. No single cause stood out. The tasks of a narrow stage that share a node now also share a call, which makes 3 of
9 for a small table (computed). The machine was too busy to measure a p99.
