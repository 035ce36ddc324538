# Fences around the commit of a table copy

## Problem

A copying `ALTER TABLE`, `VACUUM FULL` and a large write read a table, and commit its removal together with the copy. They checked for earlier writes, but nothing stopped a later
one. On one node without a fault, the insert of an open transaction became a conflict, and its `TRUNCATE` or retention period was undone without a trace.

## Options

| option | why not, or why |
| --- | --- |
| Redirect later changes to the copy in the replay | A copy changes keys, types and column ids, and a large write has computed its rows from the old ones. |
| Lock the table from the first write of each transaction | One idle transaction would block every migration, and each lock would cross the network. |
| Only annotate the copy, and fail a commit whose node knows it | Fixes open transactions. It leaves the second between the copy's check and its arrival, in which each write of a busy table is lost. |
| The annotation, and a fence for the time of the commit | Chosen. |

## Design

Each commit takes a local guard on the ids that it changes. The copy asks all nodes for a fence. A node answers when its guards have ended, and gives out no others until its catalog has
the copy, the copy has failed, its node is down, or 10 s have passed. The copy then checks for writes once more, confirms that no fence has ended, and commits. A writer that has waited finds the annotation.

An implicit transaction takes its guard at its first write. So it is planned again before it has done anything, and no statement needs to be replayed after its result was sent.
A store's transaction is an implicit one, and the store resends a batch that has failed.

The copy checks once before its fence, so that the copy of a busy table fails without delaying the writers. The check after the commit, which could only warn, now runs only if a
fence may have expired. So a copy has two checks as before.

A network partition refuses no write: the fence ends, and the write is listed. So is DDL that the copy undoes.

## Cost

Measured on three local nodes of 384 MiB, with a build of low optimization, on 32 cores with a load average above 200. The same commit ran with and without guards and fences,
alternately. Each figure is the median of one run.

| statement | without, ms | with, ms |
| --- | --- | --- |
| an `INSERT` of one row | 2.9, 2.1, 3.6 | 2.4, 2.6, 3.0 |
| a copying `ALTER TABLE` of 500 rows | 68, 72, 70 | 71, 72, 70 |
| an `UPDATE` that copies 70,000 rows of 1 KiB | 593, 869, 719 | 1,157, 934, 592 |

The differences are within the noise of that machine, which is large for the last row. A write sends no further message, and a copy makes two more round trips to all nodes.

## Search

`tests/system/writes/test_copy_interleavings.py` has 7,680 connected cases. 110 random ones passed with both sizes, 505 with few rows, and 120 across a network partition. The others were not run.

On commit dde64956, after the [revocation of fences](../bugs/catalog/hung-disk-during-the-commit-of-a-copy.md), 850 sampled connected cases passed with both sizes, and 440 across a network partition. The samples of different seeds can overlap.
The command was `COPY_SEED=S COPY_CASE_COUNT=N tests/system/run writes/test_copy_interleavings.py -k TEST`:

| test | seeds and counts |
| --- | --- |
| `concurrent_statements` | 101 to 103 with 150, 106 to 109 with 100 |
| `across_a_network` | 104 with 40, 105 and 110 to 112 with 100 |
