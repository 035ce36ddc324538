# The store threads of a test died without failing it

**Found by** the warnings of the full CI.

**Symptom.** In `test_reconciliation_over_slow_link_stays_within_memory_limit`, two of 60 threads ended with `58R01` in a lookup of their own row. The test passed, with less load. A wrong row or a refused insert would have passed too.

**Cause.** The test did not collect the exceptions of its threads. The error itself did not occur in five plain runs. With random pauses of single nodes for up to 2.5 s, two lookups failed in one of three runs, after 9 and 44 s. Both started over
100 s after the heal, while the link was still saturated and many lookups took 8 to 19 s. With three clusters on one core, four to seven lookups failed in each run, after 9 to 76 s.
That is the open limit of [the read deadline](../../design/read-deadline.md): a replica without progress counts as unreachable. The product is unchanged.

**Fix.** A store continues after a lookup with `58R01`. Any other exception fails the test, and pytest now fails each test in which a thread has an unhandled one.
Nine tenths of the lookups must succeed, and each store must write in each period of 75 s.
