# The exchange: pulled pages of bit-packed columns

## Problem

Retry needs outputs that can be read again (`task-scheduling.md`), but a small query must take a few milliseconds, a large
result must not be stored whole, and an all-to-all exchange has 90,000 pairs at 300 nodes. TLS over loopback costs about
1.3 ns of CPU per byte, and a real link is slower still.

All figures are measured on a 32-core x86-64 virtual machine that builds kept at a load average of 17 to 40. Times vary
by up to half between runs. Sizes are exact.

The commands below are those of commit `d13835d`. The scripts in `benchmarks/` have since replaced them.

## Three ways to deliver an output

| size | delivery | cost |
| --- | --- | --- |
| within a budget of 2 MiB per stage (16 MiB for the coordinator), or 1 KiB per task | in the completion message, and on in the consumer's task request | no further message |
| larger | stored at the producer, spilled once half of the node's memory is reserved, pulled in pages of 512 KiB | one call per pair of tasks up to 256 KiB, then one per page and thread |
| over 2 MiB per task, gathered by the last stage | streamed: the producer pauses until pages are pulled | readable once |

So a stage costs one round trip per task, and one one-way message per node ends the query. Pushing to consumers would
overlap transfer with work, but it fixes the consumers' nodes before the producers run, and needs a stored copy anyway.
It was not built.

`cargo test --release -p rumordb-execution --test cluster measure -- --ignored --nocapture --test-threads 1`, on 12 nodes in
one process over loopback TLS, 1,000 runs, 1,000 rows:

| query | median | p99 |
| --- | --: | --: |
| scan and gather | 2 ms | 8 ms |
| scan, shuffle and gather | 3 ms | 4 ms |
| key lookup | 0.30 ms | 0.54 ms |

## Wire format

`cargo test --release -p rumordb-execution --lib compare_wire_formats -- --ignored --nocapture`, per row, best of five,
from the quietest run. Sales rows have five numeric columns, and item rows two numeric and two text columns. Each IPC
chunk is a stream of its own, with its schema, which overstates IPC's cost at 64 rows.

| format | sales, 2,048 rows: bytes | encode + decode, ns | sales, 64 rows: bytes | ns | items, 2,048 rows: bytes | ns |
| --- | --: | --: | --: | --: | --: | --: |
| Arrow IPC | 40.4 | 4 + 4 | 52.1 | 59 + 69 | 55.4 | 6 + 7 |
| IPC with LZ4 | 18.3 | 47 + 34 | 37.0 | 132 + 201 | 28.8 | 50 + 18 |
| IPC with zstd | 13.2 | 156 + 47 | 32.9 | 546 + 299 | 18.8 | 131 + 50 |
| **offsets packed by range, string dictionaries** | 9.6 | 15 + 8 | 10.0 | 40 + 25 | 14.0 | 44 + 14 |

Packing is smaller than zstd at a ninth of its time for sales. Counting TLS, it takes about 36 ns per sales row against
60 ns for plain IPC (computed). The segment format's packer is faster, but takes only 32-bit values and pads each column
to 64 bytes, which the many small chunks of a wide shuffle cannot afford.

## Routing

A producer thread collects about 2,048 rows per destination, or 8 MiB, and then orders them with one counting sort. A
destination is a consumer task and one of its threads, so consumers do not repartition again.

The same `measure` command, with 6e6 rows of two BIGINT columns, a third of them on one key. CPU per row in two
alternating runs of each version, less the scan's 10 to 14 ns:

| version | shuffle | with the key as a heavy hitter |
| --- | --: | --: |
| heavy rows dealt one by one; a 128-bit accumulator for packing | 36, 40 ns | 50, 48 ns |
| heavy rows collected and divided by range; packing without branches | 33, 35 ns | 40, 40 ns |

The plain shuffle shows the packing's gain alone, which is within the noise. Keeping the key local lowers the bytes from
4.5 to 3.0 per row, and the busiest node from 4.7 to 1.25 times the mean.

## What went wrong

- An output under the inline limit was never spilled, and failed with 53200 when the fetch windows of the same task had
  taken the memory. Any output now spills if it must, and the window shrinks with the memory limit.
- A plan of 200 nested operators overflowed the encoder's stack, and the protobuf decoder refuses 100 levels of messages.
  A stage that nests more than 46 operators and expressions is now refused with 54001. The `no-recursion-limit` feature of
  `prost` would allow a higher limit.

## Reordering integers in one pass (removed)

The router concatenates, reorders and widens each column in three passes. Commit b80b151 scattered packable values as 64-bit integers
in one. With a switch in one binary, `fact_join.sql` at scale 0.1 on 12 nodes took 1.20, 1.22 and 1.33 s with it, and 1.00, 1.31 and
1.34 s without, as alternating medians of three on a busy machine. Both used 23 s of CPU. We removed it.

## A window for each region

On 300 machines a large shuffle filled the queues of the links between regions, and staleness rose to 15 s. A node now keeps at most
its share of 32 MiB in flight from each other region, for each query. Regions of up to 8 nodes have no window.
The window came with commit b80b151, and its own gain was not measured.

## A large shuffle in one region

The links between regions do not grow with the cluster. If the coordinator's region has a replica of every partition, a query can
avoid them at the price of fewer nodes. Since commit 839a168 the planner moves all stages there if it estimates that to be faster,
assuming links of 1 Gbit/s. This change's own gain was not measured.
