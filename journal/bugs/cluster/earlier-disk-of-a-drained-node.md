# The earlier disk of a drained node was never imported

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** A node acknowledged writes while cut off, restarted on an empty disk, and was drained. When its earlier disk returned, those writes did not apply, and were
no conflicts. Neither did the writes of a drained node that started on a snapshot behind a partition.

**Cause.** The members accepted offers only from nodes with the role `dead`.

**Fix.** They accept them from every removed node. A drained node on its last disk has no replica and no unreleased valid commit to offer.

**Cost.** None.

**Tests.** `cluster/test_membership.py`.
