# The savepoints of a transaction had no reservation

**Found by:** an independent test of limits and access (by a model).

**Symptom.** 2.5 million savepoints without a `RELEASE`, or 500 with names of 1 MB, took a node of 256 MiB past 512 MiB without an error.

**Cause.** The session kept the name and the state of each savepoint outside the memory pool.

**Fix.** A transaction reserves its savepoints, with their names and with the settings that they do not share. `SAVEPOINT` fails with `53200` if the pool is full,
and `RELEASE` and `ROLLBACK TO` return the memory.

**Cost.** Beyond about 400 open savepoints, a further one fails while the pool is full. The versions of the catalog that savepoints keep are not counted.

**Tests.** `limits/test_savepoint_memory.py`.
