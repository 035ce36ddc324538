# A shorter retention policy beats a concurrent longer one

**Found by** an independent, model-run test of storage.

**Symptom.** One side of a partition set 60 and then 90 days, and the other 10 years. After the heal, rows of 100 days were erased.

**Cause.** Policies were ranked by a counter of changes, and by their periods only for equal counters.

**Fix.** A new kind of catalog entry names the commits whose policies it replaces. The longest of the policies that none has replaced applies. The dependencies
of the commit would not do: a statement sees the node's newest catalog, but does not depend on all of it. Old entries keep their order.

**Cost.** The new entry, which manifest version 4 covers.

**Tests.** `test_longer_of_concurrent_policies_applies_after_several_changes` and `longer_of_two_concurrent_periods_applies`.
