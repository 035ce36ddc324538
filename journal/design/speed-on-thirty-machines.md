# The main job on thirty machines, before and after the work on speed

## Questions

One machine cannot hold thirty nodes of 12 GB, limit each one's page cache, or show what a packet costs between machines. Thirty machines with 1.7e8 sales each are the smallest cluster that has
reproduced every stall of [the full size](where-the-time-goes.md).

1. Which functions take the CPU of a first, a second and a repeated execution on such a machine?
2. Do the fixes of the stalls hold there? They have only run on local processes.
3. What do the changes for speed gain there, and is every answer exact under writes and faults?
