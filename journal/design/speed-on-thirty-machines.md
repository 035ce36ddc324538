# The main job on thirty machines, before and after the work on speed

## Questions

One machine cannot hold thirty nodes of 12 GB, limit each one's page cache, or show what a packet costs between machines. Thirty machines with 1.7e8 sales each are the smallest cluster that has
reproduced every stall of [the full size](where-the-time-goes.md).

1. Which functions take the CPU of a first, a second and a repeated execution on such a machine?
2. Do the fixes of the stalls hold there? They have only run on local processes.
3. What do the changes for speed gain there, and is every answer exact under writes and faults?

## Method

The steps are those of [the fleet benchmark](../../docs/fleet-benchmark.md) with `SCALE=0.1` and `--scale 1.667`: 6,000 rows and 100 price changes a second, a fifth of them of unpopular items, and three queries a second.
Each build ran once, and the first on other machines than the later two. **No answer was checked,** because restarts and my interruptions left the drivers' records incomplete. The runs cost 76 core-hours.

**My mistake:** for the first two builds, the analysts ran on the stores' machines with the same roles, so each was the same client as a writer. Such a session's cut has unpublished writes, and shares no execution.
Those columns show that case. They are no baseline for the last column, whose analysts had their own machines.

## Results

Each cell has the median and the maximum in seconds.

| phase | f2d3f30a, analysts that write | 054c7884, analysts that write | 336c27d8 |
| --- | --- | --- | --- |
| first; second execution | 6.8; 3.9 | 10.5; 0.11 | |
| repeated without writes, with planning | 0.053 to 0.073 | 0.04 to 0.08 | |
| the first 80 s under writes | 0.59, 23 | 0.46, 28 | |
| warm | 0.22, 0.95 | 0.22, 1.4 | 0.14, 0.59 |
| 30 a second | 8.0, 37 | 4.3, 53 | 1.2, 9.2, beside builds |
| one node killed | 0.35, 5.6 | in a backlog | 0.22, 2.8 |
| one node paused | 5.9, 21 | in a backlog | 0.28, 1.8 |
| one node ten times slower | 1.6, 5.8 | in a backlog | 0.23, 2.5 |
| a region cut | 0.22, 10 | | 0.15, **40** |
| its heal | 0.23, 2.9 | | 0.18, 1.9 |
| the heal after a dead node and a cut | 0.37, 13, and one failure | | |
| `ADD COLUMN` | 0.22, 0.77 | | |
| all nodes restarted without saved aggregates | nearly all failed for 90 s, many with `53200` | | 108 in the first 30 s, and three timeouts |

With separate analysts, 054c7884 had a median of 0.25 s at three queries a second, and of 0.31 s with a p99 of 1.5 s at 30, once its builds had ended.

## What the profiles showed

- A quarter of the first execution's CPU time is the kernel clearing new pages.
- Price changes of unpopular items cause searches and builds. Those went on for about 200 s after the first traffic, and set the latency of that period. 336c27d8 made a cold backlog wait for the slopes of all keys, which c25e1e51 changed.
- In a warm query of 054c7884, half of the tasks had ended after 39 ms, 90% after about 60 ms, and the last after 130 ms. The last was nearly always one of the same four machines, so neither the hedge nor the avoidance removed them.
- The planning of a repeated query fell from 15 to 21 ms to 3 to 6 ms.
- The cause of the 40 s at the region cut is unknown. Only the cut-off region waited. All its queries of that time ended in the same second, except that those of one coordinator ended 5 s earlier.
  So they waited for one event, such as a build of partial aggregates, and not for timeouts of their own. The nodes' logs of that phase were not kept.

## On one quiet machine

465115b8 and ca98c124 ran alternately three times each on 32 cores. Each cell has the median of the runs, and their range where it matters. All answers were exact, except that two runs of 465115b8 with 36 nodes were not checked.

| | 465115b8 | ca98c124 |
| --- | --- | --- |
| `measure_tail.py --seconds 8`, 36 nodes, 200 a second: median, ms | 1,142 (545 to 1,615) | 79 (77 to 94) |
| its p99, ms | 4,730 (3,655 to 5,936) | 112 (107 to 154) |
| 30 a second: median / p99, ms | 52 / 93 | 54 / 95 |
| 5 a second: median / maximum, ms | 55 / 61 | 55 / 60 |
| one node paused: maximum, ms | 127 (64 to 134) | 63 (63 to 66) |
| 12 nodes with 6e7 sales of a new seed: load, s | 4.9 (4.7 to 4.9) | 5.2 (5.1 to 5.3) |
| commit median / p99, ms | 3.26 / 9.5 | 3.32 / 9.5 |
| resident memory of all nodes, MiB | 7,182 (6,843 to 7,259) | 7,553 (7,405 to 7,782) |
| disk, MiB | 3,121 | 3,138 |
| first execution, ms; DuckDB took 510 | 117 | 118 |
| second execution, ms; DuckDB took 328 | 186 (159 to 187) | 211 (184 to 232) |
| repeated without writes, ms | 7 (7 to 8) | 11 (9 to 13) |

So the one clear gain there is the shared execution at a high rate. The load, the memory and the repeated query on 12 nodes were worse in every run, for reasons that I did not examine.
