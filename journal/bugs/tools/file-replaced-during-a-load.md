# A file that was replaced during a load was read with its old header

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** The load exited with 0, with two columns swapped.

**Cause.** Each pass opens the path again, and keeps the header or footer of the first.

**Fix.** The file's inode, length and modification time are compared after each read, before its rows are sent.

**Tests.** `test_file_that_is_replaced_during_a_load_is_not_read_with_its_old_header`.
