# First run on separate machines

The question was whether anything depends on loopback, and whether an fsync really protects an acknowledged write:
`kill -9` keeps the page cache, so the process tests cannot show that.

Set-up, commit 2e1c31a: 12 virtual machines of 2 cores in three regions without added delay (2 ms round trip, tunnels
that use the machines' own cores), configured with `rumordb init`, and one client machine of 8 cores. Scale 0.02 (6e7
narrow sales). All figures are measured, in single runs.

| measure | result |
|---|---|
| `rumordb load` of 6e7 rows | 11.5 s |
| the seven queries, idle, second run | 92, 45, 94, 274, 154, 131, 60 ms |
| 60,000 wide rows/s from 1,400 connections, three runs of 25 to 40 s | commit p99 33, 29 and 28 ms; staleness p99 0.61, 0.70 and 0.54 s |
| main query in those runs | median 0.53 to 0.61 s; 25 of 25 answers exact |

## Power loss

During 45 s at 60,000 rows/s, one machine lost its power and its unsynced writes at 15 s, and all twelve at 32 s. The
driver resent 1,517 baskets. The table went from 65,580,000 to 68,280,000 rows, exactly the 2,700,000 acknowledged. The
36 replicas had 12 distinct digests, one for each partition, `system.conflicts` was empty, and all seven queries equalled
the driver's model. The longest commit, including reconnection, took 3.3 s.

## A wrong guess

The main query took five times as long under load, and even `count(*)` of `stores` took 150 ms instead of 13. I first
blamed the low priority of the query threads on 2 cores. Raising it changed little (main query 0.56 to 0.79 s before,
0.46 to 0.49 s after; `stores` 150 before, 200 ms after). The likely cause is the set-up: stores and analysts shared the
client machine's address, so they were one client, and each scan had to pull that client's unpublished writes from all
twelve origins. I did not confirm that on these machines.
