# Open: two nodes with an outdated layout complete an upgrade early

**Found by:** an independent test of the latest fixes (by a model). The causes come from reading the code, and no fix has been tried.

`is_upgrade_complete` counts the majority in the node's own layout. Two of three nodes on empty disks with their first `node.toml` form one, and all nodes then refuse a fourth member that has the previous release.

**Test.** `cluster/test_upgrade_with_two_new_disks.py`.
