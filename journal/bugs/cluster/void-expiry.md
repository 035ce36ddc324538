# A void expiry left replicas unreadable

**Found by.** A model's reading of the code, and then shown on a cluster.

**Symptom.** A majority with one replica of some partition expired and discarded rows. That replica was lost with both logs, so the expiry
became void. The replicas that had discarded the rows refused every cut from then on, and would have supplied a refill without them.

**Cause.** An expiry or an erasure was released once a majority had it. That protects against one lost disk only.

**Fix.** A node confirms one only once it has been on two replicas of every partition. No seal makes such a commit void.

**Cost.** While a partition has one reachable replica, expiries hide rows but free no space, and `VACUUM` returns with a warning.

**Test.** `test_table_is_readable_after_a_void_expiry`.
