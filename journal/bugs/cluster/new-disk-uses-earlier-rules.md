# A node on a new disk used the conflict rules of the previous release

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** A node that was added, or got a new disk, while another member was down did not list equal concurrent inserts, or an increment of NULL, until that member returned.

**Cause.** A node uses the rules of protocol 9 once it has heard that version from every member, and records that on its disk. A new disk has no record, and hears nothing from a member that is down.

**Fix.** A node without the record asks each peer that replies to it, and a peer with the record answers. Marking every packet would need no request, but would change the encoding of all of them.

**Cost.** During a rolling upgrade, an upgraded node sends one more packet for each reply of another.

**Tests.** `cluster/test_rules_during_an_outage.py`.
