# One execution for the concurrent scans of a region

## Problem

Each main query is a task on every machine. At 30 queries a second the slowest machine was saturated, and its queue gave a p99 of 17 s on 300 machines and of 34 s on 30. A thousand a second would leave 0.5 ms for a task, of which its
request, reply and release take most on those machines. A task took 2 ms without writes and 8 to 12 ms with them. So no cut of the fixed cost could reach that rate.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| Share among the queries of one coordinator | Each of 300 gets three queries a second. |
| Share among the tasks of one node that have equal cuts | [Cuts are rarely equal](dashboard-throughput.md#the-calls-for-the-dimension), and the messages remain. |
| Merge across machines in the background, and answer from that | The result is older than the query, so it can lack a commit that was already visible. It also costs while nobody asks. |
| One delegate for the cluster | A third of the executions, but 30 ms more for two thirds of the queries. |
| **One delegate in each region runs the scan once for all waiting queries, at the join of their cuts** | |

A join of cuts is a cut, and it includes each query's token, so nothing is stale and nothing is kept. The load limits itself: slower machines mean fewer executions.

I first designed it for equal fragments. But the benchmark subtracts another fee in each query, so no two are equal. The delegate therefore runs the scan without the literal terms and factors of its sums, with a count for each term.
That count at first gave the scan a second view. A view now omits a last count of a sum's argument, which it keeps anyway.

## Results

`benchmarks/measure_tail.py --seconds 10` ran alternately on f2d3f30a and on 25d6999e's changes, which also have [early hedges](early-hedges.md), [one join order](../bugs/limits/two-join-orders-built-two-views.md) and the earlier delivery of prices.
It has 36 local nodes, 1.1e7 sales, 30 ms between regions, 600 rows and 20 price changes a second. All 16,200 answers were exact. **Other work kept the 32 cores at a load average of 80 to 630, so the latencies show mostly that.**
The counts are more reliable. The new build's statement crate had a lower optimization level.

| phase | figure | old, three runs | new, three runs |
| --- | --- | --- | --- |
| 5 a second | median / p99, ms | 169 / 264, 156 / 306, 49 / 161 | 100 / 328, 373 / 767, 104 / 302 |
| 30 a second | median / p99, ms | 4,972 / 11,520, 7,233 / 11,799, 69 / 191 | 183 / 745, 523 / 1,416, 446 / 1,190 |
| 200 a second, 50 connections | completed a second | 44, 33, 88 | 138, 73, 105 |
| | thousands of query messages, with about 4 a second of background | 259, 239, 276 | 108, 116, 111 |
| one node slowed | p99, ms | 415, 706, 193 | 215, 1,274, 2,226 |
| one node paused | p99, ms | 1,418, 13,066, 225 | 487, 483, 4,044 |
| one node killed | p99, ms | 985, 1,611, 431 | 511, 375, 552 |

The third pair favors the old build. In a quieter minute afterwards, the new build had a median of 53 ms and a maximum of 60 ms at 10 a second under writes, and 51 and 115 ms with a node paused for 6 s. So I attribute that pair to the machine, but have not shown it.

Eight connections of one region without a pause or writes ran 272 queries in 3 s with 69 executions. Their median was 80 ms, against 51 ms for one connection: **a query waits for the running execution, which is the cost of this design.**
Twenty-four connections in three regions, under writes, ran 544 queries with 256 executions. That is about twice what one execution at a time would give, presumably because late executions overlapped on the busy machine.

## The fixed cost

On 30 machines a coordinator planned the main query in 15 to 21 ms even with a cached plan. The estimate of a table expired after a second, so nearly every query merged the statistics of some hundred segments again. The estimate of a large table
is now kept until its rows change by a hundredth. That cause comes from reading, and its gain is not measured: the local tables are too small.

A local profile showed nothing else that dominates. Decoding fragments had 18% of the samples of the short query threads, and the scheduler's polls 11% of those of the transfer threads. I did not cache decoded fragments, or send a release
with the next request, which would save a third of a task's messages. With delegates, a node runs only some tens of these tasks a second.

## What stands in the way

- A thousand queries a second were not measured. Each query is still parsed, bound and optimized, because a literal in an aggregate defeats the plan cache.
- The median at high rates is about one and a half executions, so over 60 ms.
- Queries with different filters, selective queries and sessions with writes that are not yet visible still visit every machine each. So the dashboard mix gains little.
