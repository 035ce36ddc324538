# After a crash, each join made all owners scan the dimension

Class stall. A run on 30 machines with 1.7e8 sales each (by a model) killed all nodes, which were ready again after 5 s with their saved partial aggregates. At three main queries a second, 21 of the next 10 s failed with `53200`.
About 25 queries had filled the 2.4 GB of a node with "dimension rows of a lookup" and "index of a primary key".

**Causes.** One local node with 800,000 items and 48 concurrent joins reproduces the error.

1. A node builds large blocks for one query at a time, and the others wait. But a build was large only by its own keys, and saved partial aggregates leave just the few thousand of the newest sales.
   While a dimension has no block, any build makes each owner scan its partitions, and keep those rows until the query ends. So all queries that arrived before the first had ended did that.
2. After a failure of the blocks, the ordinary lookup was limited to one task by the same count of keys. So each of those queries made the owners scan again.
3. Each query reserved the whole cached index of the dimension's key, which is 21 MB for a partition of 1.3 million items, although all of them share it.

**Fix.** While no block has the columns of a lookup, the rows of one partition of the dimension count like keys for both limits. The concurrent users of an index at an owner share one reservation.

**Cost.** The first join of few rows with a large dimension can wait for the large build of another query. After a clean restart it waits for the first restored block.

**Tests.** `limits/test_joins_after_a_crash.py`, and the two tests of `queries_with_few_keys` in `cold_start.rs`. No test isolates the third cause.

**What remains.** For a further 36 s of that run, joins took up to 5 s. The query threads were mostly idle, and so was the thread of the backfill. My untested guess is that each query read the keys of its newest sales from the owners:
a refresh builds no block while over 4,096 keys are unknown, and each step of the backfill that fails for lack of memory doubles its pause, up to a minute. No local test shows that wait.

A join whose filter leaves so few rows of the dimension that each task fetches them builds no first block, so concurrent ones still each make the owners scan.
