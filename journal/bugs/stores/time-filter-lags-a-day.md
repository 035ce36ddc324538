# A local copy keeps a row for a day after its time filter excludes it

**Found by:** a review of the manual's stated limits against the promise that a local copy has the published rows.

**Symptom.** A row stayed until the daily reload after the filter had stopped selecting it. One that the filter selects from a later time, such as a price with `valid_from <= now()`, arrived up to a day late.

**Cause.** The filter was evaluated only for changed rows and at a reload.

**Fix.** Once a minute, a round also reads the rows for which a condition on the time has another result than it had shortly before the store's cut. The binder computes a subquery at that earlier time, so a function
or a literal that reads the time counts too. The timestamps of the cuts decide when, so the gateway keeps no state and a returning store catches up at once.

**Rejected.** A search in each round would be exact, but would scan the table every 2 s at each gateway. Evaluating all rows at the last full minute would delay each new row that must satisfy `sold_at <= now()`.

**Cost.** Two scans a minute at each gateway for each condition on the time. It was not measured at full size.

**Limit.** An unchanged row is up to a minute late. A single condition that becomes true and false again within the search's look-back of 135 s, plus one interval, can be missed until the next reload.

**Test.** `test_unchanged_rows_enter_and_leave_the_copy_with_the_time` in `stores/test_bound_filters.py`.
