# Export, incremental backups and object storage

## The problem

After one new row, a second backup wrote everything again. Rows could leave only as CSV or in PostgreSQL's binary format, and no command took a directory or a bucket.

The figures are from single runs on a busy machine of 32 cores, with three local nodes of 4 threads and 1,500 MiB, a table of 3e7 rows and six columns, all files in memory, and a build in which the project's crates
had `opt-level = 1`. Trust the sizes, and only the ratios of the times.

## Incremental backups

| option | assessment |
| --- | --- |
| Skip each unchanged file of a table and a partition. | Every partition of the sales changes every second, so it would store everything. Not built. |
| Store `rumordb.changes` since the last cut. | It would also save the reading. But it fails after each expiry and erasure, and a restore would replay a chain of deletions by key. Not built. |
| Content-defined chunks of the Parquet bytes. | The files would no longer be Parquet. Not built. |
| **One file for each large segment, skipped if the base has its BLAKE3 hash.** | Chosen. Full segments are immutable, and a decision by content cannot be wrong. |

| backup | stored | referred to | time |
| --- | --: | --: | --: |
| full | 372 MB | | 4.2 s |
| after one new row | 6 kB | 372 MB | 4.6 s |
| after 1% new rows | 4.7 MB | 372 MB | 4.6 s |
| after one deleted row | 34 MB | 342 MB | 4.7 s |

The last line is the weakness: scattered updates store each segment that they touch. The time does not fall either, because the nodes encode every segment. A fingerprint of a segment and its
excluded rows would avoid that, and is the next step.

A backup reads each file that it refers to, so one damaged file cannot spoil all later backups. An increment's files are under `increments/`, because a script that reads `tables/sales/*.parquet` would otherwise
get a part of the table without an error. References are relative paths between siblings, so a set of backups can be moved or copied to a bucket.

## Export

The replicas could encode the files, as for a backup. That scales with the cluster, but it cannot export a view or a query, and it would let any role read a partition at a cut of its choice. So the export
is one ordinary query, sent as Arrow, which the command encodes on several threads.

| | time | CPU of the nodes | CPU of the client |
| --- | --: | --: | --: |
| `COPY sales TO STDOUT CSV`, discarded by psql | 9.9 s | 42 s | 3.4 s |
| `rumordb export --table sales` | 3.0 s | 9.5 s | 11.4 s |

The coordinator's link is the limit: the stream has about 42 bytes a row, so 1 Gbit/s carries 3e6 rows a second (computed, not measured). For a whole large table, a backup is faster.

## Object storage

The client is the `object_store` crate that DataFusion already uses. Its feature `aws` would add a second cryptography library, so the build selects `aws-base` and `ring`. Without credentials the crate asks the
instance metadata service by itself, and on any other machine the user would wait for a timeout and read an error about an unknown address. So the command first checks that the environment names a source.

Downloading to a temporary directory would have been less code, but needs a local disk of the size of the data. Instead the existing readers see an object as a file, through a shared cache of 2 MiB blocks. Each
request names the object's ETag, so the two passes of a load read the same bytes. The rate against a remote bucket has not been measured.

Concurrent SeaweedFS servers in separate network namespaces answered with status 500, which first looked like a fault of the client. They had joined each other through Unix sockets in `/tmp`.
