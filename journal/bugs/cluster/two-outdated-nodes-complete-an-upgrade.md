# Two nodes with an outdated layout completed an upgrade early

**Found by:** an independent test of the latest fixes (by a model).

**Symptom.** Two of three nodes started on empty disks with their first `node.toml`. All nodes then refused a fourth member that had the previous release.

**Cause.** `is_upgrade_complete` counted the majority in the node's own layout, and the versions arrive over UDP before the layout does over TCP. `is_version_common` had the
same mistake, so such a node could write commits that the missing member replays by other rules.

**Fix.** The versions of a layout's nodes count only once each of them has answered the node's greeting without a later layout state. A reply with a later state no longer counts as an
answer for the check of the disk either: the node adopts that state, and greets again.

**Cost.** Until the upgrade is recorded, a restarted node uses the rules of the previous release until all members have answered over TCP, and not only over UDP.

**Test.** `cluster/test_upgrade_with_two_new_disks.py`.
