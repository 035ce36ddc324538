# A notice named only the region of the mirror

**Found by.** An independent, model-run test of histories under faults.

**Symptom.** A writer lost its disk while its only mirror was unreachable. Other nodes did not name the writer's region. The simulator's
seed 1031001255 had the same symptom.

**Cause.** The writer reported a stall only once a mirror had told it of a lost commit.

**Fix.** A node with an empty or old disk reports a stall until every member has answered it.

**Cost.** The notice also appears if the unreachable member holds nothing.

**Test.** `test_staleness_notice_names_the_region_of_the_writer`. A seed reproduces on one commit only, so that one does not test the fix.
