# Markers let replicas agree on an erasure beside a removal

## Problem

An [erasure](erasure-of-unseen-writes.md) removes a write because a deletion follows it. A `DROP` or `TRUNCATE` that had not seen the write limited that rule, but
only at the replicas that had not yet finished the erasure. The others had lost the write, so the digests differed for good. The storage model had ordered its `DROP`
with the erasures. Without that order, seed 3 ended with different exports, and three of four new workloads with retirements and unconfirmed purges failed within 19 seeds.

There are two causes. The limit depended on a commit that the erasure had not seen. And a purge discards the deletions that its removal has seen, so a replica that
purges first cannot evaluate the rule at all.

## Options

All were compared by reasoning; only the chosen one was built.

| option | result |
| --- | --- |
| Keep the deletions of a purged generation | It keeps every deleted key, and `VACUUM FULL` could not erase them. A `DROP` of release 0.2 discards them anyway. |
| Erase unseen writes only at a confirmed frontier | A node that returns after its removal as dead still diverges, and `VACUUM` could not erase them while a node is down. |
| Omit all writes of a dropped table in a concurrent erasure's frontier | It loses the `dropped_table` conflicts that have no copy. |
| List the erased writes in the erasure's entry | Each replica of each partition keeps the list in memory for good. |
| **A marker row for each erased unseen write** | Chosen. It is stored beside its key, and only a dropped generation looks it up. |

## The rule

- Only the removals in an erasure's own frontier limit it, so each replica erases the same writes at any time.
- Before an erasure, a replica inserts a marker for each key and commit whose write precedes a deletion that has not seen it. Markers follow the copies of the lost writes.
- The digest, the export and the conflicts of a discarded generation omit the marked writes. A marker counts without its erasure, because its copy precedes it.

The search for copies reads only keys that are flagged as conflicting, but the erasure also removes unseen writes that are no conflict. So markers have their own search,
over the keys with several operations that were written since the last erasure. Replicated tables have a replicated table of markers, because partitions can split.
The entries of release 0.2 erase no unseen write, and need no marker.

## Results and costs

Seven workloads ran 200 seeds each, with equal exports in all. Four of them mix drops of release 0.2, retirements, truncations and unconfirmed purges with erasures, and
three of those add expiries. One older workload failed the final check that most reads are answered (30,468 refusals and 30,267 answers), which is set for its 4 seeds.

A marker has two 64-bit hashes and stays for good, also after a `VACUUM FULL`. A marked write is hidden, but no rewrite removes it from a replica that has discarded its
deletion. The time of the search for markers was not measured. **Both were fixed later** by [sweeps](erasure-sweeps.md).
