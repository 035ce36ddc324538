# VACUUM failed on a damaged page of one replica

**Found by** independent tests of recent fixes (by a model).

**Symptom.** Two replicas were intact. `VACUUM` failed with `XX001`, and `VACUUM FULL` of a hash-distributed table sometimes with `58R01`.

**Cause.** Each replica rewrites its own segments for an erasure, and `VACUUM` returned the first error of any of them, although that read starts a repair.
The scan of `VACUUM FULL` moves to another replica, but also starts a repair, and the commit of a copy failed at once if a node was recovering.

**Fix.** A node that reports `XX001` counts as rewriting for 30 s. The commit of a copy waits for recovering nodes within its usual 10 s, if all nodes answer. The start of a copy still does not wait.

**Cost.** With a page that no replica can read, `VACUUM` fails after 30 s instead of at once. If a repair starts behind the fence of a copy, that table's writers wait too, at most for the lease of 10 s.

**What remains.** The scrub and the refill of a large replica outlast both waits, and the statement must be repeated. The replica that was set aside keeps the deleted values in `damaged`, as after any repair.

**Test.** `storage/test_vacuum_of_damaged_pages.py`. Its cases with `FULL` depend on timing without the fix, when 2 of 9 similar runs failed.
