# A restore turned the view of a dropped role into an invoker's view

**Found by** an independent, model-run test, as a lead. A regression test then reproduced it.

**Symptom.** After a restore and `ALTER VIEW ... OWNER TO`, the readers of the view still got `42501`. In the source cluster the same statement made it readable.

**Cause.** The backup has no dropped roles. It stored such a view as `security_invoker`, so that it would not gain the privileges of the restoring role.

**Fix.** The backup also marks the view with `has_dropped_owner`, and the restore gives it an owner that does not exist.

**Cost.** One optional field in `catalog.json`. A restore that ignores it, and an earlier backup, give the former result.

**Test.** `test_restored_view_of_a_dropped_owner_keeps_its_privileges`.
