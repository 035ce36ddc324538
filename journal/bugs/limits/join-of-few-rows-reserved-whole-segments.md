# A join of ten sales reserved 4 bytes for each row of their segments

Class stall. In [a run on 30 machines](../../design/stalls-on-thirty-machines.md) with 1.7e8 sales each (by a model), 80 of the first 180 dashboard queries failed, most with `53200`.
A `basket` query, which joins a key range of ten sales with their items, held 92 MB on one node and asked for 13 MB more.

**Cause.** The bounds of more than 16 vectors overlap the range, so the scan is not a selective one. It then computes the distinct keys of the selected rows, and stored their codes in an array with an element for each row of the segment.
The pages without a selected row were never touched, but the whole array was reserved, for each segment.

**Fix.** If under a sixteenth of a segment's rows reach the lookup, the table lists those rows and their codes, in 8 bytes for each.

**Cost.** Those rows are sorted once. The full array is now reserved after the pass over the rows, instead of before.

**Test.** `test_join_of_a_key_range_reserves_memory_only_for_its_rows` in `limits/test_dashboard_joins.py` runs the join with 3 MiB. It failed with "distinct keys of a lookup needs 7032 KiB".

**What remains.** The mix has not run on those machines since.

- A `basket` still evaluates its filter twice on each vector whose bounds overlap the range. It took 1 s of CPU time in the cluster, and the share of the array in that is not measured.
- A `category` query that no partial aggregate serves fetches its own dimension rows, so each owner scans its partitions for it. The other test of that file shows 32 fetches for 32 queries, and is expected to fail.
  With partial aggregates, 2 of those 32 called the owners. No fix was tried: the queries differ in their filters, so all that they can share is the blocks of all keys, and a first query would then wait for a large build.

**Wrong guess.** The `category` queries were the slowest, and 31 of them failed, so they looked like the cause. But the failed ones held at most 19 MB of a node's 2.4 GB.
No local run reproduced the errors: 128 concurrent queries of either kind all succeeded on one and on four nodes of 256 MiB with 2e6 sales, and so did those of `category` beside a node that was paused for 3 s.
