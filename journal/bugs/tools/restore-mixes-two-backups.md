# A restore mixed two backups

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** A job replaced the backup, or moved a symbolic link, while the restore loaded its first table. The restore succeeded with half of a transaction.

**Cause.** The check hashed each file and forgot its version. The load opened the path again, and compared only the row count.

**Fix.** `verify_files` returns the versions that it has hashed, and tables and conflicts are read only from those. A local version is compared on the open descriptor, and an object's ETag also in each response. The catalog is hashed from the bytes that are parsed.

Hashing each block again while it is loaded would also detect a disk that returns other bytes for an unchanged file. That was not built, because local reads would need the block cache of objects.

**Cost.** The restore keeps the metadata of all files in memory.

**Tests.** `test_restore_stops_if_its_objects_are_replaced`, `test_restore_stops_if_an_object_is_replaced`.
