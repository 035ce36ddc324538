# Resident memory that no query holds (open)

## Symptom

Found by an independent, model-run test of distributed joins. After joins beside updates, expiry and a layout change, a node of
384 MiB with 12 partitions reached 358 MiB, failed 15% of its queries with 53200, and kept 270 MiB when idle.

## Cause

Fragmentation in the allocator, and no leak. In a build that counted its allocations, nodes with 215 MiB resident had 25 to 77 MiB
live, nearly all in blocks under 64 KiB. One run reached 246 MiB. No query failed in five runs of this load.

## Fix

None. A restart of the node frees the memory, and a higher `memory_limit_mib` leaves room for it. Two settings of mimalloc were tried
for 100 s each, against 222 MiB with the defaults:

| setting | largest node |
| --- | --- |
| no retained pages, frequent collection, and reclaiming across threads | 215 MiB |
| freed pages return to the system at once | 158 MiB, and still growing |

The second only delays the growth, and makes every large allocation fault its pages in again, so it was not adopted.

## Cost

None.

## Tests

None, because the failed queries did not reproduce.
