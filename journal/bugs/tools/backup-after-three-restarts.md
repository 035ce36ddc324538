# A backup failed if all three nodes that held its cut restarted

**Found by.** The model that made [the earlier fix](backup-loses-its-cut.md), by reasoning. It was then shown on a cluster.

**Symptom.** After a restart of all nodes and the addition of three, no replica could supply the remaining files.

**Cause.** Only open transactions keep a cut and its layout readable.

**Fix.** If a file fails and none of those transactions is left, the command warns, waits for its other readers, removes its files, and starts again at a new cut.
It tries three cuts. The manifest has the time and the cut of the last one.

Rejected by reasoning:

| option | why not |
| --- | --- |
| Hold the old cut again at the restarted node | That node can confirm an expiry or a layout switch before the command has reconnected. |
| Store the hold on disk | A killed backup would stop expiries and layout changes until a lease ends, and a longer pause loses the cut anyway. |

**Cost.** The files are read again. If no node is reachable, the command fails up to 2 minutes later than before.

**Test.** `test_backup_restores_after_a_restart_of_all_nodes`.
