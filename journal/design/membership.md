# Failure detection

## Problem

Scheduling, mirror selection and the choice of a cut all ask whether a node is reachable. The
answer must be quick for one killed node and for a whole disconnected region, must return quickly
after a heal, must be cheap at 1,000 nodes, and must not flap when queries saturate the CPUs.

## Options

**SWIM (foca 2.0).** Not built here. An earlier in-process evaluation of foca with
`Config::new_lan` at 300 nodes measured 85 B/s per idle node and 12 to 15 s to report one crash.
With 100 of 300 nodes cut off, it took 216 to 343 s to mark all of them down, and 136 to 176 s to
restore the view after the heal (11 s with shorter announce intervals). The cause is structural:
SWIM probes one member per period and spreads one update per failed member, so correlated failures
are found one at a time. A disconnected region is the main failure of this system.

**Full state gossip (chitchat 0.13).** Not built here. The same evaluation measured 12 to 88 KB/s
and 4 to 5 ms of CPU per second per idle node at 300 nodes.

**Gossiped ages.** One byte per node holds the time since anyone heard from it, merged by minimum.
Rejected on paper: time that a packet spends in a queue is not counted, so a paused node that
resumes and reads old packets makes a dead node look alive again.

**Gossiped heartbeat counters, pulled (chosen).** The member list is fixed by the layout, so a
heartbeat needs no name, address or incarnation: its position identifies the node. Counters follow
the wall clock where they can and are sent as differences from the sender's, which takes one byte
each. One packet holds 1,000 nodes. Counters are monotonic, so duplicates and replays do nothing.

Three details came from thinking through the faults:

- With push gossip, a node that can send but not receive stays up everywhere. So heartbeats travel
  only in replies to pulls.
- A probe's reply must not carry the heartbeat. It would be fresher than anything that gossip
  delivers in the next seconds, the entry would look stale again, and the probing would never end.
- Gossip cannot see one broken link between two live nodes. So a node also probes any peer that
  leaves a call unanswered for 1 s, over UDP, where the probe does not queue behind a bulk transfer.

## Measurements

Simulated time, 1 ms within a region and 15 ms between three regions, one seed per size:
`SIMULATION_NODES=12,300,1000 cargo test --release -p rumordb-network --lib each_kind -- --nocapture`. Each time is until the
last node has the right view. The simulation has no TCP connections; a real node that is connected
to a killed process marks it down when its reconnection is refused, without this delay.

| nodes | packets/s per node | B/s per node | kill | restart | region cut | heal |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 16 | 888 | 3.9 s | 0.25 s | 4.2 s | 0.25 s |
| 300 | 16 | 3,236 | 4.3 s | 0.3 s | 5.9 s | 0.3 s |
| 1,000 | 17 | 8,879 | 4.8 s | 0.3 s | 6.8 s | 0.3 s |

False reports (one observer marks one live node down) in 120 s, with 5% packet loss, 20% of packets
duplicated up to 5 s late, and 5% of the nodes pausing for up to 1.5 s after every tick:

| expiry | healthy nodes, any size | starved nodes, 300 | starved nodes, 1,000 | kill at 300 |
| --- | --- | --- | --- | --- |
| 12 ticks (3 s) | 0 | 411 | 2,380 | 3.75 s |
| 14 ticks (3.5 s), chosen | 0 | 2 | 92 | 4.25 s |

The first guess of 12 ticks left 1.25 s between the first direct probe and the expiry, which is
shorter than one such pause. Half a second of detection time removed 96% or more of the reports.

## Real processes

Measured with 12 debug-build nodes in a network namespace, on a 32-core VM with a load average near
100, with nftables dropping the packets between one region and the others. Times come from polling
`system.nodes` on all nodes, one run each.

| dropped | all views right after the cut | after the heal |
| --- | --- | --- |
| both directions, on input | 4.8 s | 0.8 s |
| from the region only | 5.8 s | 0.8 s |
| to the region only | 6.1 s | 0.5 s |
| both directions, on output | 4.5 s | 0.4 s |

**A failure that the simulation missed.** With 300 release-build nodes on that VM, a load and the
seven reference queries caused 6,705 false reports, and the kernel had counted 395,455 UDP packets lost
to full receive buffers since boot. The simulation had no pending calls and no buffer limits. In a slow
all-to-all exchange every node probed all 299 others each second. A node that fell behind lost the
replies to its own pulls, marked everyone down, and then answered each request with one more pull.

| change | false reports | lost UDP packets |
| --- | --- | --- |
| none | 6,705 | 395,455 |
| at most 8 such probes and 4 such pulls per tick; a 2 MiB buffer (changed together) | 284 | 0 |
| also cheaper TLS handshakes ([transport.md](transport.md)) | 0 | 0 |

The limit has a cost: while all 299 links are waiting, finding one broken link between two live
nodes takes up to 12 s (extrapolated). Dead, paused and disconnected nodes still expire as above.
The gossip thread of an idle node takes about 2 ms of CPU per second at 300 nodes.
