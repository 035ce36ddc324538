# The token after a commit kept only one of its void commits

**Found by** reading, in an independent test of histories (by a model).

**Symptom.** It was not observed. With two sealed origins in a token, the second write after the seals would count a value as read that the dropped
commit had hidden.

**Cause.** The commit removed all void commits from its dependencies, and returned only one to the session.

**Fix.** It returns all of them.

**Cost.** None.

**Test.** None: the case needs two lost disks. The generator in `acknowledged_values.rs` covers the replay with several void origins.
