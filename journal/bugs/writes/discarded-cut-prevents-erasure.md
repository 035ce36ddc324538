# An old query made each deletion of its connection a conflict after an erasure

**Found by:** an independent test of conflicts and tokens (by a model).

**Symptom.** After a `VACUUM` or a `VACUUM FULL`, a long-lived connection's `DELETE` of a row that no one had changed was a `concurrent_delete`, whose values no `VACUUM` erased. Release 465115b8 had forgotten the query.

**Cause.** Queries no longer expire, and a comparison that cannot read the cut of its query names all values as earlier reads. A discarded cut never becomes readable.

**Fix.** A query that is not recent does not count for a table whose replicas report its cut as discarded. Unreachable replicas still make it count.

**Cost.** A real lost update after such a query is unlisted, as in 465115b8. No exact rule was found: the selected values are gone, and the order of commits cannot tell a copy or a later insert from a change.

**Tests.** `writes/test_outdated_reads.py`, with an expected failure for the cost.
