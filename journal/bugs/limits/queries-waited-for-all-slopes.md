# Queries waited while the slopes of unpopular items were built

A review (by a model) found that price changes of unpopular items blocked the main query for about six scans.

**Cause.** Once the searches for their sales cost too much, `record_search_cost` removed the partial aggregates, and the next query built them.

**Fix.** It only marks them. A background task builds one replacement at a time, without the lock that queries wait for, and each
partial aggregate serves until its replacement is stored. Leaving this to the maintenance was rejected, because its pauses would make it last eight times as long.

**Cost.** The searches continue during the build, and one partial aggregate briefly exists twice.

**Test.** `test_no_query_waits_for_the_slopes_of_unpopular_items`.
