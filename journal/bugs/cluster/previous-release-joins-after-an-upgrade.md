# A node of the previous release joined an upgraded cluster, and conflicts disappeared

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** After a machine was replaced from an image with release 0.3.0, a `duplicate_key` conflict was missing at all nodes.

**Cause.** Only the version of the data directory kept the previous release out, and an empty disk has none. That node replayed the commits of protocol 9 by its own rules.

**Fix.** Once all members have had a version, the nodes refuse the packets and connections of earlier ones, and log a warning.

**Cost.** A node that was removed as dead before an upgrade hands over its writes only after it has been upgraded too.

**Tests.** `cluster/test_rules_during_an_outage.py`.
