# Anti-entropy: how a commit reaches every replica

## Problem

Every replica takes writes during a partition, and must converge within 2 minutes of the heal. A region that was cut
off for 30 minutes leaves 100 million divergent rows, which must not flood the link or stall queries. In normal
operation a node of 300 may send about 360 messages a second.

## What we studied

We read excerpts of the two papers and the issues, and the chitchat page in full.

| source | what it says | what we took |
| --- | --- | --- |
| [Demers et al., section 3.2](https://xeroxparcarchive.computerhistory.org/_cd6_/ralpine/chspaper/.S3r2.tex!20.html) | Anti-entropy converges under any peer distribution that reaches every pair. Rumor mongering stops by itself and can miss sites, more so when it prefers near peers. | Push for latency, and a pull that never stops for the guarantee. The frontier spreads over fixed fingers, with a random exchange every 4 s behind it. |
| [Bayou, SOSP 1997](http://www2.parc.com/csl/projects/bayou/pubs/sosp-97/paper.html) | Pairs of replicas exchange write operations under ordering constraints, which makes the exchange incremental. | Replicas hold a gap-free prefix of each origin, so one version vector names what is missing and an interrupted transfer resumes. |
| Scuttlebutt, in `ALGORITHM.md` of quickwit-oss/chitchat | A reply has a size limit and carries the oldest missing updates. It omits overwritten ones, so a received prefix is not a past state. | The size limit and the order. We send every operation, because a query must be able to read at any cut. |
| [ScyllaDB 7976](https://github.com/scylladb/scylladb/issues/7976), [8885](https://github.com/scylladb/scylladb/issues/8885) | Replaying hints multiplied writes by 5 and latency by 17. Timeouts under overload create hints, whose replay adds load. | The receiver pulls, under a rate limit. Overload slows the writer before replicas time out. |

We did not build Merkle trees. Hash partitioning spreads recent writes over all leaves, and vectors find the same
difference without reading a row. Content digests remain the tool for finding corruption.

## Design

- The holder of a log pushes to the nearest replica of each replica set, which forwards and replies for the set.
- A replica pulls only when it knows that it is behind, and only that range, so pulls do not duplicate pushes. An idle
  replica compares whole vectors every 15 s.
- Of several replicas in one region, only the first pulls across regions.
- A read that waits for a recent commit demands it from the origin's log, outside the push stream.

## Measurements

Simulated figures come from the production state machine on virtual time, with 15 ms between regions, 6,000 commits a
second and 10 rows of about 30 bytes in each. They count payloads, without TLS or membership. [scaling.md](scaling.md)
has the current command and figures.

| variant (simulated) | messages per second and node | bytes per second and node | last commit visible at all nodes |
| --- | --- | --- | --- |
| 300 nodes, each push forwarded at once | 761 | 186 kB | 1.9 s |
| 300 nodes, forwards batched across origins for a tenth of the push interval (chosen) | 304 | 178 kB | 1.9 s |
| 999 nodes, the same | 736 | 458 kB | 2.0 s |

The others are measured with 12 nodes in one process, on a 32-core VM with ext4 that builds were using too (load
average 20 to 40): `cargo run --release -p rumordb-replication --example commit_load -- --data-directory DIR`.

| run (measured, once each) | result |
| --- | --- |
| reading one's own write at 60,000 wide rows/s, waiting for the next push | median 116 ms |
| the same with a demand (chosen) | median 8.7 ms |
| `--partition --seconds 25`: 2.0 million wide row copies missing | covered 6.8 s after the heal; 94 bytes a row |
| `--partition --narrow --rows-per-second 300000 --seconds 10`: 4.0 million | 4.6 s; 25 bytes a row |

DuckDB writes rows of the same distributions as zstd Parquet in 80 and 12 bytes. So wide rows cost 1.2 times Parquet,
and narrow rows 2.1 times: deltas are rows with commit headers under zstd, not columns.

## What failed

The seeded simulation found each of these.

1. **The backlog crossed the link 2.6 times.** A replica whose peers have nothing asks the origin's log. During a
   partition its peers are down, so that fallback was armed, and fired at the heal. The first test missed it, because it
   counted only the reconciliation traffic class. A returning node now restarts the count of failed rounds, and repairs
   are rate-limited like pulls.
2. **It still crossed 1.5 times with two replicas in one region.** The second replica stopped waiting while the first
   was pulling slowly, or had not yet learned of the heal. An empty reply now says whether its sender is pulling. The
   test requires less than 1.2.
3. **A replica that reached only the writer never caught up.** The log was released as soon as two replicas held a
   commit. A release now waits 15 to 30 s if a node that is up lags.
4. **A stream that had ended never resumed** after the only replica that held its commits lost its disk. A holder now
   asks each set again every 10 s until its commits are released.
5. **A mirror with a gap asked about its first range only**, so nobody pushed the second.
6. **Empty pushes postponed the idle comparison forever.** Only an advance of the vector counts as activity now.

The pulls described here carried rows. [reconciliation.md](reconciliation.md) has their replacement by segments. Sealing a
lost log and scrubbing are in [lost-logs.md](lost-logs.md) and [damaged-disks.md](damaged-disks.md).
