# Deleted index files stayed open

**Found by:** an independent test of the latest fixes (by a model).

A node keeps up to 256 derived files open, and learned of a missing one only when it opened it. So deleting those of a running node freed no space, and they were not built again until a restart.

**Fix.** The maintenance of the storage compares the directory with its list every 5 s, and closes and forgets the files that are gone.

**Cost.** One listing of that directory in 5 s.

**Test.** `test_files_that_are_deleted_beside_a_node_are_closed_and_built_again` in `storage/test_index_files.py`.
