# Resident memory that no query holds (open)

## Symptom

Found by an independent, model-run test of distributed joins. After joins beside updates, expiry and a layout change, a node of
384 MiB with 12 partitions reached 358 MiB, failed 15% of its queries with 53200, and kept 270 MiB when idle.

## Cause

Not established. A similar load on 629d09a took that node to 261 MiB, and 254 MiB when idle, without a failed query; a lighter one
stopped at 216 MiB, where the node forces its allocator to release memory. A later build with jemalloc and heap sampling had about
205 MiB resident, of which 76 MB were live in its last sample. The largest part, 19 MB, was the bytes of small segments in memory.
That points to fragmentation rather than to a leak.

## Fix

None. A restart of the node frees the memory, and a higher `memory_limit_mib` leaves room for it.

## Cost

None.

## Tests

None, because the failed queries did not reproduce.
