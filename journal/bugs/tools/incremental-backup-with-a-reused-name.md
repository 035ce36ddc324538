# An incremental backup under a reused name deleted its own files

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** With rotating weekday names, `backup --base sunday monday` reported success, and its restore failed with `No such file or directory`.

**Cause.** The base still referred to files of the deleted `monday`. `find_copy` verified such a path, which was now the file that the new backup had just written, and `store_file` discarded that as a duplicate.

**Fix.** `BaseBackup::open` omits the files in the new backup's own directory. Before the manifest is written, each of its files must exist with its length, which also covers a base that is deleted meanwhile.

**Cost.** One `stat` or `HEAD` request for each file.

**Tests.** `test_incremental_backup_with_a_reused_name_restores`, and the generator `test_each_backup_of_a_random_rotation_restores`.
