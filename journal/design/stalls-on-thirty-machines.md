# The stalls of the main job on thirty machines

## Question

With 1.7e8 sales on each of thirty machines, commit 465115b8 made the main query wait for up to 216 s after ordinary events. The causes were fixed on local processes, which cannot hold 12 GB for each node.
Which of those waits remain on separate machines, what do the nodes do meanwhile, and is every answer exact?

## Method

Commit 016ee635 ran once, for 33 core-hours, by [the fleet benchmark](../../docs/fleet-benchmark.md) with `SCALE=0.1` and `--scale 1.667`. The regions had 30 ms and 1 Gbit/s between them. The stores wrote 6,000 rows and
changed 100 prices a second, a fifth of them of unpopular items, and analysts on their own machines sent three main queries a second. The events ran in the order of the table.
The run of 465115b8 had other machines, one of them four times slower, and changed only popular prices.

## Results

| event | 465115b8: maximum | 016ee635: queries | median | maximum |
| --- | --: | --: | --: | --: |
| the first 100 s of traffic, 45 s after six executions at one node | 34 s | 300 | 0.18 s | **33 s** |
| none, warm | 1.3 s | 120 | 0.12 s | 0.44 s |
| a region is cut off for 92 s | 3.6 s | 285 | 0.11 s | 1.8 s |
| its heal | 8.4 s | 135 | 0.17 s | 2.1 s |
| one machine dies, and its region is cut off for 45 s | | 165 | | 1.2 s |
| the heal, with the machine still dead; its restart | 216 s | 180; 90 | 0.13; 0.14 s | 1.8; 0.7 s |
| one node is killed and restarted | 79 s | 90 | 0.13 s | 1.2 s |
| `ADD COLUMN` | 38 s | 120 | 0.13 s | 1.2 s |
| a node restarts on an empty disk | 7.9 s | 150 | 0.13 s | 0.35 s |
| all nodes are killed: the next 12 s | | 36 | **19 failed** | 13 s |
| the 90 s after those | 97 s | 270 | 1.3 s | 4.8 s, and **two failed** |

The 45 queries of the cut-off region that lacked its dead machine's partitions failed with `58R01`, as they must. Of all answers, 2,508 were exact, none was wrong, and the checker could not decide one, which was not in the rows up to the empty disk.
No write failed, and each region sustained its rate. The refill of the empty disk took about 410 s.

- **The first traffic.** Seventeen of the 21 waits of over 3 s were at n24, n25 and n26. `EXPLAIN` showed that those three [joined the dimensions in another order](../bugs/limits/join-order-of-a-few-coordinators-built-a-second-view.md),
  so all nodes built a second view. The other four took up to 4.4 s, between 15 and 23 s after the start. My guess from 300 machines, one slow machine's build, was wrong.
- **The restart.** The nodes were ready after 5 s. About 25 concurrent queries then filled each node's query memory with their own lookups, and failed with `53200`.

Both causes were fixed afterwards. The first fix [held on 300 machines](where-the-time-goes.md#sixth-run-the-heal-at-full-size), and the second has run only on local processes.

## The dashboard mix

Each minute had 180 queries. The first two ran without writes and beside the refill, whose node refused a few connections.

| minute | median | failed | the last query ended |
| --- | --: | --: | --- |
| the first, cold | 93 s | 80, most with `53200` | 97 s after the last was due. No query was left once the clients had gone. |
| the second | 1.0 s | 5 | with the phase |
| the third, under writes and 100 s after the restart | 5.7 s | 1 | within a minute of the phase's end |

So this overload now ends with its cause, but three dashboards a second still are one. The kind `category` was the slowest, with medians of 7 to 22 s in the second minute. Alone, nine in ten of its tasks ended within
0.14 s, and those of the partition with the refilling replica took 1.5 to 14 s. A `basket` [reserved 4 bytes for each row of a segment](../bugs/limits/join-of-few-rows-reserved-whole-segments.md), or 13 MB, to look up ten keys.
