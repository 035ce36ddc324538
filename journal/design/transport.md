# Transport between nodes

## Problem

Commits need round trips of well under a millisecond while shuffles, loads and reconciliation move
payloads of up to hundreds of megabytes between the same nodes. Every connection must be
authenticated, and 300 nodes must fit on one machine.

## Design

An earlier comparison on loopback measured the CPU per 100-byte message and the idle memory per
endpoint: 16 µs and 8 KiB for TCP with rustls, 20 to 24 µs and 26 KiB for HTTP/2, and 32 to 36 µs
and 38 KiB for QUIC, which also took twice the CPU per gigabyte. So the transport is TCP with rustls
and a 10-byte frame header.

- **One connection per class.** A priority queue in user space cannot reorder bytes that are
  already in the kernel's buffers. The last two rows below show the difference.
- **One connection per direction.** Sharing one would halve the sockets, but needs a rule for
  simultaneous opens, and connections are opened only on use anyway.
- **Chunks of 128 KiB,** read directly into the payload's final buffer. The only copies are those of
  rustls and the kernel.
- **The protocol version is the ALPN name,** and the preface has no reply, so the first request
  follows the TLS handshake without another round trip.

## Measurements

`cargo run --release -p rumordb-network --example measure_transport`, measured on a shared 32-core
AMD EPYC VM. Both nodes share two threads, and CPU is the sum of both ends. The first column is one
run and the others give the range of two, so small differences are noise.

| | chosen | yield before each batch | the same, and a 32 KiB read buffer |
| --- | --- | --- | --- |
| 100 B, 1 caller: CPU per call | 23 µs | 66 to 72 µs | 63 to 67 µs |
| 100 B, 64 callers: CPU per call | 18 µs | 11 to 12 µs | 7 to 11 µs |
| 64 KiB, 4 callers | 1,071 MB/s | 875 to 910 MB/s | 894 to 1,162 MB/s |
| 256 MiB, 1 caller | 570 MB/s | 429 to 573 MB/s | 573 to 580 MB/s |
| 100 B beside 256 MiB, same class: median | 20 ms | 29 to 39 ms | 19 to 20 ms |
| 100 B beside 256 MiB, other class: median | 23 µs | 23 to 25 µs | 21 to 26 µs |

- Yielding once before writing lets more frames join a batch, but tripled the cost of a lone call.
  Most of a node's connections carry a few messages a second, so it was removed.
- rustls reads from the socket 4 KiB at a time, so a read buffer looked like a gain. It was within
  the noise, and would cost up to 32 KiB on each of a node's hundreds of connections. Removed.
- A small call on the same class waits for one chunk in the sender's queue, but also for the
  receiver's socket buffer, which Linux grows to 32 MiB here. Limiting that buffer would limit
  throughput between regions, so latency-sensitive traffic uses its own class instead.

## The cost of a handshake

The first queries on 300 nodes open about 175,000 connections. The network threads took 1,204 s of
CPU for a start, a small load and 14 queries. The first guess was the kernel's search for a free
source port; `perf` showed P-384 arithmetic instead, for which ring has no assembly. It came from two
library defaults: rcgen's key type and the first key exchange group of rustls.

| certificates, key exchange | CPU of that 300-node run | CPU per connection, both ends |
| --- | --- | --- |
| P-384, P-384 | 1,204 s | not measured |
| P-256, P-384 | 538 s | 2.3 ms |
| P-256, X25519 | 224 s | 1.0 ms |

With the first two settings the first query failed, because the scheduler gave up on nodes that were
busy with handshakes. With the third it took 6.9 s, against 0.75 s on open connections, and the run
opened fewer connections (126,000). Each row is one run on the busy VM.

The last column is from 80 in-process nodes that each call all others once. An open
connection takes about 15 KiB of user memory at each end.

## Link failures without root

The demo and the tests cut regions off. TCP relays between regions would need a UDP relay as well,
different addresses in each node's configuration, and a process that outlives `cluster start`; they
would also turn a refused connection into an accepted one. Instead the transport has a set of
blocked nodes, whose gossip it drops and whose TCP reads, writes and connection attempts it stalls,
as a packet filter does. A node reads the set from a file on SIGUSR1, so SQL cannot change it.
