# Idle connections and large messages took a node past its memory limit

**Found by:** an independent test of limits (by a model), as three reports.

**Symptom.** 800 idle connections that had each sent a multi-row `INSERT` held 364 MiB on a node of 256. So did 5,000 connections without one. 48 concurrent parameters of 16 MiB took a node of 512 MiB to 696.

**Cause.** The unnamed statement, the connection itself and a message in its buffer were in no budget.

**Fix.** Unnamed statements have a budget. One that finds no room still runs, and is dropped when its request ends. The limit on connections follows the memory. A message above 1 MiB is read only when the process has room
for it and for the other admitted ones, or when it is the only one.

**Rejected.** Charging unnamed statements to the budget of named ones would let idle connections fail every later write. A fixed semaphore for messages would let one stalled client block all large ones.

**Cost.** A node needs `memory_limit_mib = 1500` for 10,000 connections. Under memory pressure, a second `Bind` of an unnamed statement in a later request fails with `53200`.

**Tests.** `limits/test_connection_memory.py`.
