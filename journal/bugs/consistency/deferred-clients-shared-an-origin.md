# With 17 deferred clients, one saw another's later write without its earlier one

**Found by** an independent test of histories (by a model).

**Symptom.** During a region cut, the 17th client that failed over read another client's deferred write, without the unreachable write before it.

**Cause.** From 16 on, clients with deferred commits shared origins, and the token of a commit covers its whole origin. The overflow origin did the
same.

**Fix.** Such a commit takes an extra origin, which the pool opens on demand and reuses once its commits are stable.

Replacing all origins at the limit, as DDL does, was rejected: 17 active clients would open new origins with every few commits.

**Cost.** Version vectors gain one entry for each client that is deferred at one node at the same time. Two origins can share the slot of a
compression prefix, which makes a replica pull a push.

**Test.** `test_deferred_writes_of_many_clients_become_visible_in_order`
