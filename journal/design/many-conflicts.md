# `system.conflicts` at any size

## Problem

Loading a table twice with other values makes one conflict for each row. Each read gathered all of them in memory, and failed above 500,000
in a partition, so they could not be deleted either.

## Options

Only the chosen ones were built.

| question | option | why not |
| --- | --- | --- |
| Paging | Stateless pages by key hash | Segments are in arrival order, so each page would read all candidate keys. |
| | **A search at the replica that waits for requests** (chosen) | Another replica has another order. The coordinator remembers up to a million ids of a partition to skip them after a failure; beyond that the query fails with `58R01`. |
| Deleting | One commit | 1e7 operations take over 1 GB (computed). |
| | A commit with a predicate and a cut | Every later read would have to evaluate the conflicts at that old cut. |
| | **A commit for each 100,000, outside a transaction block** (chosen) | It is not atomic. |

## Result

Measured once, with 1e7 conflicts on three nodes of 1,024 MiB and two threads. The machine was busy, and the SQL layer was not optimized.

| statement | seconds | peak anonymous memory of a node, MiB |
| --- | --: | --: |
| `LIMIT 1` | 0.11 | 327 |
| one `primary_key` | 7.2 | 333 |
| `count(*)` | 58 | 383 |
| `DELETE` of all | 106 | 540 |
| `count(*)` afterwards | 117 | 397 |

The last row is the open cost: a deleted conflict is still computed, and then looked up among the deletions.
