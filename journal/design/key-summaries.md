# Writes that do not pay for history

## Problem

Each write replayed all operations of its key. The 100th update of a table took ten times the CPU of the 10th. After 140 price feeds, or
1e6 increments of one counter, all three replicas exceeded their memory limit, and again at each restart. The checkpoints of
[the first design](replica-storage.md) were in memory, for 4,096 keys, and any late operation removed them.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| One checkpoint of the table at the stable frontier, and a replay of what follows | Every operation is applied twice. During a partition the frontier of the other side stands still |
| Checkpoints labelled with the replica's vector only | With several origins, every such checkpoint holds an operation that a later arrival precedes. A float counter could use none |
| Prefix sums for each origin and segment | Fast reads of counters, but nothing for price feeds, and a restart rebuilds them from all history |
| **A durable summary of each key, commutation for late updates, and retained versions of the table** | chosen |

- **Values and conflicts are separate.** A summary only says that its key *may* have a conflict, so it can forget writers. The exact
  replay runs when someone reads `system.conflicts`.
- **Versions cost nothing to make.** A table is an immutable list of segments, so keeping the list keeps a checkpoint. A cut that lacks
  a large update reads the version before it as it is.
- **Reads also remove operations.** The first plan only went forward from a version. But a partition leaves commits in a replica that no cut
  holds until the heal, and every later version has them.
- **Bounds are kept for four periods.** With one range, a stock that had ever been 0 refused every late decrement. The first rule started a
  period at each large step, but against an empty range every step is large, and the sold-out period merged with the next. A period now
  starts when the distance to the bound has grown fourfold.
- **Pending operations are a state of the table,** and not of a call. That one flag gives slices for large commits, bounded memory in
  recovery, and the deferral of long replays. Preparing a large commit without the lock was rejected: it discards the merges made meanwhile.

## Measurements

All are single runs on 32 cores that other work kept at a load of 60 to 280, with an incremental build. Wall times are several times those of
an idle machine, and CPU times vary by half. The earlier figures are those of the first design's journal.

| `measure_storage DIRECTORY 12 bulk:10 update:300 counter:600 reload:10` | before | after |
| --- | --: | --: |
| an update of a random row | 46 µs | 21 µs |
| a snapshot 100 ms behind those updates | 1.7 ms | 3.7 ms |
| 150 upserts of 25 counters | 19 ms | 1.6 ms |
| a row of a file that is loaded again; it now gets a summary | 2.2 µs | 4.7 µs |
| a snapshot before that load | 180 ms | 0.26 ms |

| on a cluster, mostly by `benchmarks/measure_repeated_writes.py` | result |
| --- | --- |
| 1,000 updates of all 20,000 items, one node | CPU 0.20 s for the 2nd and 0.19 s for the 1,000th; up to 0.37 s in between. The main query: 20 ms before, 13 ms after |
| 1e7 decrements on a cut-off node and 2.5e6 on the others, with a `CHECK` | visible everywhere 25 s after the heal, for 16 CPU s; at most 317 MiB resident |
| single decrements of one key, 96 connections | 2,000 a second at 1 ms of CPU each. Storage has about a tenth of that; the rest is sessions, messages and the kernel |
| an update of 4e6 prices, 12 nodes | 51 s at a load of 200, for 93 CPU s. **The target of 10 s is not shown** |
| three updates of one column of 800 MB of rows; beside 1,000 texts of 1 MB | at most 193 and 325 MiB, with a limit of 512 |
| a scan of 1e6 items under 100 updates a second | 4.6 ms of CPU with release 0.1, 5.6 ms now |

The first version took 17 µs for each updated row and replica. The rows of an `UPDATE` arrive in scan order, so each slice probed every new
segment. Sorting a large mutation by key, batches of 4,096 keys, and dropping the session's set of modified keys brought that to 8 µs; they were
not measured apart. What remains is flat: allocation and copying of rows and summaries. The next step would be to copy the unassigned columns
as arrays, and to compute one summary for all rows that had equal ones.

A backlog that sells a stock out does not commute. At first each of its deltas visited all pending operations of the key. Without that, 2e6
late decrements take 2.9 s to apply, and the one replay of 2.5e6 operations takes 2.6 s.

## What the tests found

| bug | found by |
| --- | --- |
| A late increment kept the old stored row | examples and random histories |
| An update without assignments, as in `SET id = id`, left no position, so an earlier deletion seemed to follow it | random histories, seed 4 |
| Removing an overwritten increment can turn an equal overwrite into a conflict under the old rule | one run of the test with threads, after 400 seeds had passed |

## What still depends on history

- The first late operation of a key that does not commute, and each write after an expiry of its table.
- Each read of a key whose operations outside the cut do not commute and are older than all versions, such as a void `SET`.
- Each read of a deferred key at a cut with its backlog, until the replay has ended.
- Reading the conflicts of a key that has any.

## With free cores

8a206e5, 12 default nodes on a disk, one run of `benchmarks/measure_repeated_writes.py`, with tests on up to 14 of the 32 cores. Three updates of
4e6 prices were visible after a median of 11.5 s and at most 13.3 s, with 84 CPU s each: a miss of the target of 10 s. One key took 6,772
decrements a second from 96 connections, above the target of 5,400.
