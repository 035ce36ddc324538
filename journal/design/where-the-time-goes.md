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
