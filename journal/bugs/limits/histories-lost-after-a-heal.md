# The histories did not answer after a heal

A run (by a model) on 300 machines cut off one region for 43 s, under 100 price changes and 3 main queries a second. After the heal no join finished for minutes. Each node had about 100 running
queries and 60 requests a second with `source="owners"`, and none from its history. Replication lagged at the same time, so the cuts were old and differed among the nodes.

**Causes.** A local run reproduced the first two. The others were found by reading, and fit the metrics.

1. A call lacked the table above 64 changed keys in one partition, and the cut had left about 43 in each. A batch starts at its oldest floor, so all its nodes discarded their histories.
2. A new history started at the node's newest cut, and its floor never fell. The labels and the cuts of the waiting queries were older, so each request went to the owners.
3. A relay lowered the floor of each call to its own cut. While cuts lagged, each round thus repeated all changes since then, and beyond the limit no history could start.
4. Nothing limited the gathers of a node. The 60 requests a second were probably not 20 for each new query, but the retries and the segment groups of 100 waiting ones.

**Fix.**

- Above 18 nodes, a request below the floor waits for one call that lowers it. Those calls have their own batches at the node, the group and the region, so a label that is too old fails no ordinary round.
- A call may have 256 keys of a partition, as one for a single cut may, and a history 8 MiB.
- A round repeats only the commits that the history got in the last 1 to 2 s. If an owner lacks that floor, the relay asks again from its own cut.
- A node runs four gathers through relays at once. The others wait for up to 8 s, and then try the history again.

I first wanted each round to start at the ceiling. It would then lack the row of a key at the cuts that have only the later of two concurrent commits.

**Result.** 39 local nodes had 62 price changes and 3 queries a second, and a cut of 38 s. All 300 answers of each run were exact. The machine was overloaded, so only the counts are reliable, and each is from one run.

| requests to the owners after the heal | r0 | r1 | r2 |
| --- | --: | --: | --: |
| before the fix | 0 | 81 | 89 |
| after it | 0 | 0 | 0 |

Replication did not lag there, so the old build recovered within 10 s. The collapse itself was not reproduced, and the fix has not run on 300 machines.

**Cost.** A history can take twice the memory. A request with a label that is too old for a history waits for one failed call, at most 2 s, before it asks the owners.

**Test.** `queries_below_the_floor_of_the_histories_share_a_call`. `gathers_call_no_relay_while_the_node_runs_the_maximum_number` covers the limit on gathers.

**What remains.** A history cannot span more than about 256 commits of one partition in one call. [The relay of a query kept a failed gather](relay-kept-a-failed-gather.md), which is fixed.
