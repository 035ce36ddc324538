# A write by key waited 30 s for a commit that was lost with a disk

**Found by:** an independent, model-run test of the core.

**Symptom.** With such a commit in its token, each `UPDATE` by key took 30 s until the origin was sealed, which needs every node.

**Cause.** The read before a write ends early only at an outage, and the replaced node answered its probes.

**Fix.** It also ends if an unpublished commit of its cut is void, or belongs to a recovering node.

**Test.** `test_write_by_key_with_a_lost_commit_in_its_token_is_accepted_at_once`.
