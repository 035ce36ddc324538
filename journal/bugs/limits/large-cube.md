# A `CUBE` of 12 keys took a node past twice its memory limit

**Found by:** an independent test of limits and access (by a model).

**Symptom.** On 20,000 rows, a node of 256 MiB passed 512 MiB within 1.5 s.

**Cause.** An aggregate checks its memory after each batch, and a batch of 8,192 rows made a group for each row and each of 4,096 grouping sets.

**Fix.** Above 16 sets, the aggregate gets its input in slices that expand to at most 16 full batches.

**Cost.** Such an aggregate processes shorter vectors, of 32 rows with 4,096 sets. That was not timed.

**Tests.** `limits/test_large_cubes.py`.
