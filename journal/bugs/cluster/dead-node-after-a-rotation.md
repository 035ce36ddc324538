# A dead node with old certificates acknowledged writes

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** After `rotate-certificates`, a returning dead node served clients and handed nothing over.

**Cause.** It learned of its removal only over TLS, and the rotation skipped removed nodes.

**Fix.** Members answer its heartbeats with a packet that says so. The rotation also renews the keys of removed nodes that are still in the
directory.

**Cost.** None.

**Test.** `test_dead_node_that_returns_after_a_certificate_rotation_refuses_writes`. The import with renewed keys has no test.
