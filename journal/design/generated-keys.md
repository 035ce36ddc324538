# Generated keys without a sequence

## Problem

`BIGSERIAL` and identity columns were refused, so most existing schemas failed at their first `CREATE TABLE`. A sequence needs one owner, and a
network partition must not refuse a write. A duplicate value is worse here than in PostgreSQL: the second row replaces the first, and only `system.conflicts` shows it.

## Options

The figures are computed, not measured.

| option | why not |
| --- | --- |
| 63 random bits | 1e9 rows collide with a probability of 5%, and 5e10 rows have about 135 collisions |
| blocks of values from a leader | a cut-off node runs out of them, and then refuses writes |
| the node's id and a stored counter | an emptied or restored data directory repeats the counter, and the counter needs its own `fsync` and format |
| the node's id and the wall clock | a clock that is set back repeats values |
| **the node's id and the cluster clock** | chosen |

The cluster clock already never moves back, across restarts and partitions, because commit timestamps depend on that. A value has 51 bits of microseconds, which last 71 years,
and 12 bits for the node.

The first draft let the counter run ahead of the clock during a bulk insert, as Snowflake-style generators do. A restart within that lead would repeat committed values, so
every commit would have had to wait for the clock, also the tills' commits beside a load. The generator now waits for the next microsecond itself. That limits a node to a
million values a second, and needs no code in the commit.

The time wraps around instead of overflowing. One node with a wall clock in the year 2100 moves the cluster clock there for good, and an error would then stop all inserts.

## Limits

- No 32-bit value can hold a node and a time, so `SERIAL` stays refused. Changing its type silently to `BIGINT` would break clients that read four bytes.
- `GENERATED ALWAYS` needs a stored flag that refuses explicit values, which the catalog lacks.
- A backup that is restored into a cluster whose clock is behind that of its source can meet its own values again, at the same node number and microsecond.
- A node with an emptied disk that reaches no peer knows only its wall clock. If that is behind, it can meet its own values again, at the same microsecond. The second row is then a listed conflict.

## A wrong premise

The first version assumed that the cluster clock never moves back across a restart. Only commit timestamps had that property. A single node whose wall clock was set back by a day restarted after SIGKILL, and
generated a value 54 ms below its last one, in about half of the runs. There were two causes:

- The clock is stored every 2 s. Normally the downtime covers the difference, but a wall clock that is set back shows no downtime. The clock then jumped to the last commit's timestamp only if that was over 500 ms ahead.
  It now always starts at that timestamp or later.
- By reading: the generator kept the highest offset between the cluster clock and the monotonic clock. A slowed cluster clock loses 43 s a day, so the generator ran ahead of the commits by that much, and went back at any restart.
  It now reads the clock for each value.
