# Expiring rows

## Problem

At 60,000 rows/s the disks fill. Space must return while a replica's state stays a function of its set of commits (I2), and a replica
that was away for weeks must bring no row back. [Retention](../../docs/retention.md) states the result. Unless a test is named, an option
was rejected by reasoning.

## Options

| question | option | why not |
| --- | --- | --- |
| What expires? | Each replica drops rows by its own clock | Replicas differ, and an answer depends on the replica. |
| | History below a commit timestamp is folded | A node with a slow clock writes below the fold: `an_old_disk_with_a_slow_clock_writes_below_old_history_and_changes_no_old_cut`. |
| | A `DELETE` by predicate | It stores one more operation for each row, and frees nothing. |
| | **A commit with a bound on a time column, and the commits that it has seen** (chosen) | |
| Whose clock? | That of the node which commits the expiry | One clock that is years ahead destroys the table. |
| | The lowest of all clocks | One dead node stops all expiry. |
| | **The latest time that a majority has reached** (chosen) | A minority side expires nothing. |
| Updates of the time | Make the column immutable | A user cannot correct a wrong time, and an upsert of a whole row would be refused. |
| | **The expiry erases only keys whose operations it has seen** (chosen) | |
| Late rows below the bound | Refuse them | A write is never refused. |
| | **Hide them, and list them as conflicts for one more period** (chosen) | |

## A row that returned

An update was first ordered after an expiry only if it had seen that expiry. For a row that the expiry had erased this made no
difference. But a row that arrives late is only hidden, and an update of its time that was concurrent with the expiry still found it.
A query between the two had seen the row expire, and later ones returned it. The history checker found this once in seven runs (seed
701); the storage model had the same rule as the code, and could not.

An update or upsert now follows every expiry that has not seen it. The exception is a row that its own commit has written, which no
query can have seen. The cost: a node that is cut off and moves the time of a row forward, after the majority has expired that row,
gets a conflict instead of the row.

That rule lost live rows, as an independent review showed on real nodes within the hour. If one side had raised the time before the
expiry, a concurrent update with a lower timestamp was replayed first, met the old time, and removed the row. So an update is not late
for an expiry that has seen a later assignment of a live time. The model had followed the code both times. A test now states the two
promises without the rule, and held for 3,000 seeds. Its first form also showed that an insert which has lost to a concurrent write can
take effect once that write is erased. The row's time is live then, so we documented that.

## Disk use

`benchmarks/measure_retention.py --seconds 1200`: 3 nodes, 60,000 narrow rows/s and a period of 2 minutes, on a busy machine with 32
cores. After the first period the table held 7.2 to 7.7 million rows, of 72 million written.

| peak of all nodes, MiB | first third | second | last |
| --- | --: | --: | --: |
| disk | 838 | 834 | 890 |
| anonymous memory, with a limit of 3,072 | 711 | 904 | 1,003 |

Each expiry is stored for good, with two version vectors. At one a day that is negligible, and at one in 7.5 s it was not visible.
