# The SQL endpoint: direct plans, templates, and what runs on which thread

Figures are measured with a release build on a shared 32-core AMD EPYC VM whose load average was 80 to 290, so CPU times
are more reliable than wall times. The cluster is `rumordb cluster start --nodes 3 --regions 3 --threads 4`, where the node
that takes the writes is also a replica of every partition. The client is pgbench 15.

## Problem

A store sends a basket as one `INSERT` of 10 rows, 6,000 times a second across the chain. A till looks up a price by key.
Planning and running the smallest query takes milliseconds: a lookup by key took 4.7 to 6.0 ms once a `LIMIT 1` forced it
through the planner.

## Direct plans

An insert of values, and a `SELECT`, `UPDATE` or `DELETE` by full key, get a plan of operands (literal, parameter, cast,
`now()`, `gen_random_uuid()`) that the session evaluates itself. The same lookup then took 0.30 to 0.44 ms
(`pgbench -c 1`), and 1.0 ms at a load average of 290. Over half of its CPU samples are in the kernel, most of them in
thread switches and wake-ups; 6% are in the endpoint.

The trap is comparison. Assignment rounds 1.504 to 1.50, but `price = 1.504` must not match it, and `quantity + 0.5` is not
`quantity + 1`. A direct plan therefore converts an operand only if the result is exact, and otherwise runs the same
statement as a query. The direct path never has to define what an inexact comparison means.

## Templates

Many clients send literals instead of parameters. A lexer over the raw bytes replaces them with placeholders, and the
resulting template is the key of the node's plan cache. It also folds `NULL` and a leading minus sign into the literal:
otherwise a nullable column would give a 10-row basket 1,024 templates.

CPU time of the whole node process per wide basket (600-byte receipts), including its log and its replicas;
`pgbench -c 20 -t 300`, three alternating runs:

| statement | microseconds |
| --- | --- |
| prepared | 216, 226, 225 |
| literals, through the template | 238, 236, 245 |
| literals, parsed by sqlparser | 993, 1,313, 1,258 |

The last row has `1.25::numeric(10,2)`, whose template does not parse, so it includes that failed attempt and overstates a
single parse. In `perf`, the functions of the endpoint, of the text parsers and of pgwire take about 21 µs of a wide
basket with literals, and 10 µs of a prepared narrow one, without their allocations. The network threads as a whole, with
sockets and replication, take 92 and 42 µs. One node took 13,400 narrow baskets a second from 400 connections. Extrapolated,
60,000 a second need 2.5 cores of network threads across the cluster; that rate was not measured.

A quarter of the 21 µs is pgwire's search for the terminator and its lossy UTF-8 conversion. It was left alone.

## pgwire's codecs, with a loop of our own

pgwire's handler traits were not used. The loop decides when an implicit transaction commits, must never interrupt a commit,
and must skip an oversized message and continue. pgwire also replaces invalid UTF-8 in SQL text with U+FFFD, which would
store a different string, so the transport validates the frame first.

## Limits: two wrong guesses

The first limit was 500 chained operators in the text, with planning on a 64 MiB stack. It failed twice.

- `id + id + ...` planned in 0.10 s with 100 terms, 0.76 s with 200 and 14 s with 496, and only then was refused.
- 496 chained casts overflowed a query thread's 16 MiB stack in a debug build, in DataFusion's plan serialization. A lower
  limit on the text would not have been enough: the optimizer substitutes each `WITH` query's expressions into the next.

So the text limits now only protect the parser and the binder, and a second check adds up expression depths along each path
of the logical plan.

## Connection storms

The salted password is derived once. With 1,400 clients connecting over TLS, more than half of the node's CPU samples were
in P-384 signatures, because rcgen generates P-384 keys by default and ring has no optimized code for that curve here. Node
keys are now P-256; the storm was not measured again.

## What a commit depends on

Connections without a token that share an address are one client, so a session joins that client's last writes into its
token. The first version did so at commit. A transaction that had read a row, and then overwrote a later write of another
connection, then claimed to have seen that write, and no conflict was recorded. The join now happens at each statement, and
only until the transaction has a cut.

## Cost that remains

Consecutive updates by key from one client took 8 to 9 ms each. Each reads at a token that includes the previous one, so it
waits until a replica has durably applied that commit. Plain inserts do not read, and do not pay this.
