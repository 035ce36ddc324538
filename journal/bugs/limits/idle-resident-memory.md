# Resident memory that no query held

## Symptom

Found by an independent, model-run test of distributed joins. After joins beside updates, expiry and a layout change, a node of
384 MiB with 12 partitions reached 358 MiB, failed 15% of its queries with 53200, and kept 270 MiB when idle.

## Cause

Fragmentation in the allocator, and no leak. In a build that counted its allocations, nodes with 215 MiB resident had 25 to 77 MiB
live, nearly all in blocks under 64 KiB. One run reached 246 MiB. No query failed in five runs of this load.

mimalloc has pages for each thread and size class, and one live block keeps its page resident.

## Fix

Blocks from 1 KiB to 128 KiB come from glibc's allocator, which reuses a gap for any size. The monitor returns its free pages with `malloc_trim`
at the purge delay, and more often near the limit. The size alone selects the allocator, so no lookup decides who frees a block.

Three nodes of 384 MiB, 30 s after 120 s of joins, updates, deletions and expiry, with 33 to 47 MiB live in the first node (one run each, on a shared machine):

| allocator | resident MiB |
| --- | --- |
| mimalloc | 172 to 180 |
| glibc, trimmed each second | 84 to 119 |
| glibc for 1 KiB to 128 KiB, trimmed each second | 86 to 90 |

Two settings of mimalloc had failed earlier, against 222 MiB with its defaults. No retained pages with frequent collection gave 215 MiB.
Returning freed pages at once gave 158 MiB, still growing.

The failed queries did not reproduce before or after the fix, and the load with a layout change was not repeated.

## Cost

In three alternating runs on 3 million rows, the CPU time of a load, a join and a text scan was unchanged. That of `count(DISTINCT)` and of a window rose by about 6%.

## Tests

`test_memory_returns_after_joins_beside_writes`. After its load the largest node had 142 MiB, and now has 69.
