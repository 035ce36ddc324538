# Adjacent protocol versions

## Problem

Nodes with different protocol versions treated each other as down, so each rolling upgrade was a network partition. The release that is upgraded *from* must already accept its successor.

## Options

They were reasoned through, and only the chosen ones were built.

| question | option | why not |
| --- | --- | --- |
| How do messages evolve? | An encoder and a decoder for each version of a connection | Deltas, plans and frontiers are relayed as bytes, so each relay would have to convert them. |
| | A self-describing encoding | It enlarges the frontiers, which are most of the gossip, and does not help with a changed meaning. |
| | **Only append variants and services, and send them once all members have the new version** | |
| What detects a change? | Recorded bytes of sample messages | A sample covers only the variants that somebody has listed, and most message types are private to their crates. |
| | A mixed cluster with the last release | Release 0.2.0 does not negotiate, so it can run only from the next release on. It also covers only the messages that its workload sends. |
| | **A comparison of the serialized types with the source of the last release** | It misses handwritten codecs. |

Version 8 does not communicate with version 7, whose messages were changed in place. So the comparison accepts any change until this release is the last one. Its own tests change a packet in four ways.
