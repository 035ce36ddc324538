# A local copy never loads if its rows exceed the gateway's query memory

**Found by:** an independent test of stores (by a model).

**Symptom.** With `current_store()` in the filter, each reload of 100 MB failed with "out of memory: hash join" at a gateway with 256 MiB.

**Cause.** The feed joined the changes with a list of the store ids, and the changes were the build side.

**Fix.** The query of one store has its id as a literal, and that of a filter with a store column takes the id from that column. Only other filters of several stores still need the join,
and if that lacks memory, each of those stores reloads.

**Test.** `test_local_copy_loads_many_rows_of_its_store` in `stores/test_publication_feeds.py`.
