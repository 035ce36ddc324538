# One cluster clock

## Problem

Timestamps were wall-clock times, raised above those of their causal predecessors. Each node also estimated the wall clocks of the others, and during an outage took
the fastest. Eleven failing tests and one race had three causes:

- After a clock had been ahead, timestamps only counted commits until real time reached them. In a later partition the side with more commits won, and a restarted node
  took such a timestamp for the time of a notice ([the attempts](../bugs/consistency/timestamps-after-a-corrected-clock.md)).
- The estimates were lost at a restart.
- An estimate was the last report, not the highest. One report that waited in a socket buffer lowered it for a whole partition, and a deletion preceded its insert.

## Options

Only the last was built. The others were rejected by reasoning, except where a number is given.

| option | result |
| --- | --- |
| A bound on the skew, or the median clock | A cut-off node has already acknowledged its timestamps, and most clocks can be wrong. |
| The wall clock plus an offset that only grows | It closes the tests, and ratchets. Each forward step adds to the time: a machine that boots two hours ahead adds two hours at every boot, and the correction of one that booted in 1970 adds 57 years. |
| The latest time heard, running with the monotonic clock | Steps no longer add up. But it runs at the rate of whichever clock is the fastest at each moment. Six simulated clocks that wander by 200 ppm, each within 23 ms of the true time, gained **367 ms in an hour**, without a bound. |
| The same, always slowed while ahead of the node's wall clock | Bounded. But in a partition, the side without the fast clock falls behind: 3.5 ms in 7 s, which is the race again. |
| A dead band, below which a later time is ignored | It must exceed the noise of NTP, and the order of writes needs less. |
| **The same, slowed only while the wall clocks of all members are behind it** | Chosen. Both sides of a partition decide alike, because a cut-off node's wall clock is extrapolated. The same hour stays below 60 ms, with one node down. |

## Why the lead is bounded

The time rises above its own rate only to a wall clock or to a time that another node has had, and a message takes time, so an exchange adds nothing. Drift adds at most
the frequency error of a monotonic clock, and the slowdown of 500 ppm removes that from 20 ms on. Three other ways to gain had to be closed:

- **Timestamps.** Each commit of a burst adds a microsecond. Adopting every timestamp would add up to 6% at 60,000 commits a second. Only one that is over 0.5 s ahead raises the clock. That happens with
  data of release 0.2.0. Its age is unknown, so notices say `since an unknown time` until a peer has confirmed the clock.
- **Boots.** A node cannot tell downtime from a forward step, so the wall clock plus the stored lead can be too late. A node with a lead first asks its peers, and holds its commits for up to 1 s.
- **Reading two clocks.** The wall clock is read first. Otherwise a pause between the two reads would be gained.

A step of all clocks during a partition, as of a suspended host, would cost one side its lead. A correction is at most as large as the lead, so a step of over twice the lead keeps it. That adds at most half of
the step, and repeated steps of one size add nothing.

So the cluster clock is ahead by at most the largest error that a wall clock has had, plus half of the largest step and 0.5 s. One exception adds up: a node with a lead whose wall clock was set forward while it was stopped, and which then starts without any peer, adds
that step once. A lead costs nothing but the wait at a boot, and shrinks by 43 s a day. The simulator checks this bound, and the minimum rate, after every step of every node.

## What keeps wall time

`now()`, retention and the times in system tables never read a timestamp. Completeness times and `late_since` are cluster times, because they are compared with timestamps. A notice subtracts the lead of the
reader or of the silent node, whichever is larger, and what the slowdown may have removed since. The leads are stored, so a restarted node still names a time. Saying "unknown" after every restart would have been simpler, and would have
broken the programs that read that time.

A jump makes a recent deletion look over 10 s old, which an insert takes for seen. So a node remembers for 15 s what its clock, or a peer's, showed before a jump. Inserts and completeness times use that clock.

## The limit that no system can remove

A client without a token writes on one side of a partition, and then on the other. Take a second history in which the writes have the opposite order, and the first side's clock was set by the difference after the partition
began. Every node has the same disk, the same messages and the same clock readings at its write in both. So any rule picks the same winner in both, and is wrong in one. Only refusing one of the writes avoids that, and a partition must refuse none.
The same holds for drift, for downtime that a changed clock hides, and for the delay of the last message. The loser is listed as a conflict, and a token orders the writes without clocks.

## Results

Measured on one machine of 32 cores under other load, with the two programs run alternately.

| check | release 0.2.0 | cluster clock |
| --- | --- | --- |
| runs of `test_deferred_delete_follows_its_insert_after_a_delayed_clock_report` with a skew and a pause that left the deleted row | 12 of 16 | 0 of 16 |
| the eleven tests of corrected clocks and restarts | expected failures | pass |
| simulator: order across a partition after random steps, restarts and pauses, seeds 7000000 to 7000999 | not run | 0 failures |
| simulator: all faults, 100 seeds from each of 8100000, 1008100000 and 2008100000 | not run | 0 failures |

## Cost

Each node replaces one small file every 2 s, with about 5 bytes for each member, on a thread that no commit waits for. Messages that carried a time also carry a lead. A jump costs eight exchanges at each node. The effect on commit latency was not measured.
