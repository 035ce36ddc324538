# Bounded memory for bulk writes and replication's queues

## Problem

`rumordb load` could take nearly three times a node's memory limit. The queues of the bulk lane had fixed sizes of 256 MiB, a
receiver read every large message that any peer sent, and a block was copied seven times between its session and its replica's
log. The event loop's input channel and the workers' job queues had no stated bound. By reading, a stalled disk let probes,
pulls and empty forwards pile up in them for ever.

## Options

| option | verdict |
| --- | --- |
| Scale the queue sizes with the limit, and drop what does not fit | Kept for the live lane. It does not bound the messages that are still arriving, and each dropped block must be pulled again at the rate of reconciliation. |
| Stop reading a connection while a budget is exhausted | Rejected on paper: a connection interleaves eight frames, so a reader can block on a budget that its own incomplete frames hold. |
| Bounded channels whose senders block | Rejected on paper: the event loop and the workers send to each other. |
| **The sender offers a message, and the receiver fetches it once it has reserved its size** (chosen) | One more round trip for messages of 64 KiB or more. Mirroring, forwarding and applying have separate budgets, because a push waits for its forwards. |

Blocks are now decoded as slices of the received message and written to the log without a buffer. A commit is limited to an
eighth of the memory, a session pauses while the process is at 7/8 of it, and the loader derives its chunks and connections from it.

## Measurements

Peak anonymous resident MiB of the largest node, with a limit of 128 MiB, one run each on a busy 32-core machine. The changes
were measured together, and with the smaller blocks of [bulk-load.md](bulk-load.md). The smaller chunks cost such a node
time: the first load took 6.7 instead of 2.5 s.

| load | before | after |
| --- | --: | --: |
| 30 million narrow rows, 3 nodes | 368 | 111 |
| the same, 12 nodes | 123 | 101 |
| 3 million wide rows, 3 nodes | 235 | 97 |

## What failed

The first version paused sessions at the threshold of queries, 96 of 128 MiB, and a load of wide rows never ended: idle nodes
with 20 threads stayed at 92 to 99 MiB with nothing reserved. I guessed at mimalloc's large pages, which this build does not
use. Its options for reclaiming and retaining pages changed nothing, while two query threads left 73 MiB. So a node now has at
most one query thread for each 64 MiB. A limit of 64 MiB, which peaked at 308 MiB, is below that floor and is refused.

## Growth with the table

Three nodes of 128 MiB took 16 million rows in transactions of 10, whose key index alone is 130 MB per node. They stayed between
67 and 93 MiB from the 30th second on, with a peak of 99. What does grow is the footers of the segments, by a computed 0.2 bytes
per narrow row and 0.4 per wide row.
