# The deadline of a read behind a saturated link

## Problem

`NamedFailures` promises an error within 10 s. A read also waits for as long as its replica catches up, because a client must read its own writes after a heal. Behind a saturated link both apply: the replica
makes progress for over 10 s, its sources then fall silent for 1.5 s, and the read fails after 12 to 19 s.

## Options

Each figure is from one run of `rumordb-checker run --seed 701003 --faults saturated-link --duration-seconds 120 --rows-per-second 4000 --node-memory-mib 768` on a busy machine. Its links carry 0.3 to 1.4 Mbit/s.
The default faults saturate a link far less often.

| option | late failures | unjustified failures of reads |
| --- | --: | --: |
| Before, at a61d15bc | 5 | 0 |
| Every wait ends at the deadline | not built | each read after a heal whose backlog takes over 8.5 s |
| At the deadline, a read fails if its sources were ever silent. Otherwise it outlasts silences until a node is down | 9 | 2 |
| **At the deadline, a read fails unless it is catching up. Otherwise it outlasts silences of 20 s** | 2 | 0 |

I had expected earlier silences to predict later ones, and the failure detector to keep a saturated peer up. The late failures of that version fit neither, and it failed a read whose sources were on its own side.

Both built versions also bound the coordinator's wait. After a replica has refused, the scheduler gives its retries until 0.7 s after the deadline, unless one has run undisturbed for 4 s. A lookup probes the
replicas that have not answered, and fails unless one answers promptly.

## What remains

No rule gives both promises. A read that has outlasted its deadline can still lose its last replica, and then fails late. The calls of a fused join to the owners of a dimension have their own failover, without such a decision.

Two system tests are expected to fail. In `test_read_behind_a_link_that_drops_large_packets_ends_within_10_seconds`, only packets of up to 400 bytes leave a region, and the read fails after 60 s. It did so at a61d15bc too.
Plain bandwidth limits of 0.3 to 10 Mbit/s gave no late failure in such a test.
`test_read_without_a_token_succeeds_5_seconds_after_a_link_has_recovered` states the promise that the checker has seen broken, but has not reproduced that: variants of it passed in about 40 saturations of 4 to 55 s, at 20 to 1,400 kbit/s.
