# A node of the previous release joined an upgraded cluster, and conflicts disappeared

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** After a machine was replaced from an image with release 0.3.0, a `duplicate_key` conflict was missing at all nodes.

**Cause.** Only the version of the data directory kept the previous release out, and an empty disk has none. That node replayed the commits of protocol 9 by its own rules.

**Fix.** Once all members have had a version, the nodes refuse the packets and connections of earlier ones, and log a warning.

**Failed attempt.** An independent test of the first fix (by a model) found two new bugs. A node whose layout lacked an added member declared the upgrade complete, and all nodes then refused that member. I had seen that race, and
wrongly judged it too rare. Most nodes must now agree. And a removed node with the previous release never learned of its removal, so it kept taking writes. Removed nodes are no longer refused.

**Cost.** None.

**Tests.** `cluster/test_rules_during_an_outage.py`, `cluster/test_upgrade_completion.py`.
