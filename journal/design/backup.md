# Backup and restore

## Problem

A backup must hold one cut of 3e9 wide rows (2 TB uncompressed) on 300 nodes, survive a node failure, and restore to any layout.
SQL must not write a server's files. Replicas keep every operation, so any of them can reproduce an old cut, and nothing has to be
pinned or paused. The exception is a dropped or truncated table, whose rows are discarded after a minute.

## Options

| rows | |
| --- | --- |
| `COPY TO` in one transaction, encoded by the client | all 2 TB pass through one node and one connection, and its failure ends the backup |
| copies of the segment files | the cheapest, but tied to one layout and format, and DuckDB cannot read them. Not built |
| nodes write Parquet to their own disks | needs shared storage, and lets SQL write a server's files. Not built |
| a replica streams Parquet over a SQL connection | chosen. It reuses TLS, authentication, privileges and flow control |

| catalog | |
| --- | --- |
| a SQL script | a `SELECT *` view would gain the columns that were added after it, and a view of a concurrently dropped table could not be created. Not built |
| the catalog's entries | they refer to ids and histories that collide with those of a cluster that has had the same names. Not built |
| the resolved definitions as JSON | chosen. `restore_catalog` creates them as ordinary DDL in one transaction |

## Design

`CALL rumordb.start_backup()` returns a cut as a signed session token, and the replicas of each partition. `export_catalog`,
`export_conflicts` and `export_table` take that token and read exactly its cut from the local replica. Each partition starts at
its first replica, which gives each node one partition. The client hashes and writes the bytes. Two replicas order their rows
differently, so after a failure the file starts again.

A restore first runs the whole catalog in a transaction that it rolls back, which checks the privilege and all names. It loads the
hidden key too, so that a resent chunk counts once in every table. A file holds one hash range, so the loader alternates between
the files; in file order, all its connections would write to the same three nodes. That gain was not measured.

Two mistakes of the first version were found by reading it. It listed conflicts as `system.conflicts` does, which refuses more than
500,000 in a partition, so such a cluster could not be backed up; they are now streamed. It also read a partition's conflicts just
before its tables. A replica cannot list conflicts at a cut once it has discarded any table that was dropped later, even one that
is not in the cut, so the conflicts of all partitions are now read first.

## Measured

6 million wide sales (`rumordb-bench generate --scale 0.002 --wide`, 4.0 GB as binary `COPY`), release build, all files on tmpfs,
loopback without TLS. The source has 6 nodes and the target 4, each with `--threads 2 --memory-mib 2048`. The 32 cores were shared
with other work (load average about 80), so the CPU times are more reliable than the wall times. Three consecutive runs each:

| | wall s | nodes' CPU s | client's CPU s | bytes received | peak memory |
| --- | --- | --- | --- | --- | --- |
| `COPY sales TO STDOUT (FORMAT binary)`, without any encoding | 10.1, 11.7, 10.0 | 21.5, 23.2, 27.3 | | 4,058 MB | |
| `rumordb backup` | 4.4, 3.7, 3.0 | 15.4, 13.9, 13.5 | 1.1, 1.0, 0.9 | 468 MB | client 85 MiB; a node grows by at most 46 MiB for a partition of 670 MB |
| `rumordb restore --connections 6` | 7.9, 7.2, 6.4 | 19.8, 19.9, 19.2 | 8.5, 8.7, 7.7 | | client 449 MiB |

That is 1.4 to 2.0 million rows/s for the backup, and 0.77 to 0.95 million for the restore. A count and three sums were equal at the
source, after each restore, and in DuckDB after the first three of these faults:

| fault, one run each | result |
| --- | --- |
| SIGKILL of a node in the middle of its file | complete in 3.1 s |
| SIGSTOP likewise | complete in 122.6 s: the client waits 120 s for a silent node |
| a region cut off | complete in 3.3 s, with a warning that names it |
| a full output disk | fails with the file's name, and writes no manifest |

## Extrapolated to 3e9 rows on 300 nodes

A backup is 234 GB, at the 8.7-fold compression of the generated receipts, and costs each node 24 s of one core. The client's link or
disk is the limit: 3.1 minutes at 10 Gbit/s. A restore costs the client 70 core-minutes, and it sends 2 TB of uncompressed Arrow:
27 minutes at 10 Gbit/s. Sending Parquet row groups for the nodes to decode would remove both limits. That was not built.
