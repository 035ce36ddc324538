# A repeated query waited 30 s for a delegate that received only small packets

**Found by:** an independent test of the changes for speed (by a model).

**Symptom.** With packets of over 400 bytes dropped at one node, each query that had it as its delegate took 30 s.

**Cause.** The coordinator left a delegate only if a probe failed, and probes are small.

**Fix.** It also calls the second delegate after a second.

**Cost.** A region runs a scan that takes over a second twice at a time.

**Tests.** `cluster/test_delegate_faults.py`.
