# Two years of sales on thirty machines

## Question

The target is 5e10 sales on 300 machines, which is 1.7e8 for each machine and 5e8 on its disk. Every measurement so far had at most 2.5e7 for each node. One machine of 32 cores
cannot answer what happens at the full size: three such nodes need 30 GB of disk, their 8 GiB of page cache cannot be limited separately, and a region of one node has no remote dimension lookups.

Thirty machines with the target's rows each answer these questions, and only the fan-out needs 300:

1. Does the load finish within two hours, and within the memory and the disk?
2. How long does the main query take the first time (target 3 s) and when repeated under writes (target p99 250 ms)?
3. Do the dimension blocks and the partial aggregates of 200 segments fit a node of 4 GiB, also for the standby replicas?
