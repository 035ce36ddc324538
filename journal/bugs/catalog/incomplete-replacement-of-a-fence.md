# A first load committed behind a replaced fence that a node had missed

**Found by** an independent test of the [replacement of fences](faults-of-other-nodes-behind-a-fence.md) (by a model), which had caused it.

**Symptom.** A node was paused during the commit of a staged first load. A cut-off node created an equal table with a row. The load committed, and that row became a `dropped_table` conflict.

**Cause.** `renew_load_fence` ignored that not all nodes had answered the replacement.

**Fix.** The load then fails with `40001`, as it did before fences were replaced.

**What remains.** A load whose fence no node refuses still commits during an outage. The result of the wait for acknowledged commits is still ignored, because a node that is recovering from its restart could fail the load again.

**Cost.** A load fails if one node has lost its fence while another is unreachable. No format changes.

**Test.** `catalog/test_replaced_load_fence.py`
