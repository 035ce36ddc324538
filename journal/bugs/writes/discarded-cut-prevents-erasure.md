# An old query made each deletion of its connection a conflict after an erasure

**Found by:** an independent test of conflicts and tokens (by a model).

**Symptom.** After a `VACUUM` or a `VACUUM FULL`, a long-lived connection's `DELETE` of a row that no one had changed was a `concurrent_delete`, whose values no `VACUUM` erased. Release 465115b8 had forgotten the query.

**Cause.** Queries no longer expire, and a comparison that cannot read the cut of its query names all values as earlier reads. A discarded cut never becomes readable.

**First fix.** A query that was not recent did not count once its cut was discarded. A real lost update after such a query was then unlisted, as in 465115b8.

**Fix.** A lookup keeps a hash of each value, so it needs no cut. For a scan, the commit names the value with `ReadValue::ROW_INSERTER`. The replay then lists each update that the cut lacks, and not the insert, which may be
that of a new row or of a copy. Nodes write that entry only once all members have protocol version 9. The same entry serves a merged query whose cut precedes the row, which had hidden the update of an evicted lookup.

**Rejected.** Naming the value without that entry lists each row that is newer than an old scan, and its conflict prevents the erasure of a deletion.

**Limit.** After a scan, a change is still unlisted if the row has since been replaced or copied, because the history that would tell is erased. So are the values beyond the 4,096 entries of a commit: its fallback cut cannot exempt
inserts, and would list every row of a large cleanup.

**Tests.** `writes/test_outdated_reads.py`, `writes/test_reads_across_copies.py`.
