# The limits of read tracking removed conflicts (partly fixed)

**Found by** a review of the read set against the rule that a limit may only add conflicts (by a model).

**Symptom.** A lost update across two transactions of one connection was not listed in these cases.

| case | cause | fix | cost in false conflicts |
| --- | --- | --- | --- |
| merged queries of over 256 tables | the oldest table was forgotten | such tables share one query and a Bloom filter of their names and privilege ids (`merged_tables.rs`) | it counts for all their rows |
| a lookup before 1,000 others and a `VACUUM FULL` | the merged query has no value hashes, and the insert of the copy counted as seen | an update of a key in its filter is listed | one for each unchanged value that is updated without a new query; the filter matches 5% of all keys at 10,000 |
| a commit of over 500 rows whose oldest query lacked the row | the queries in between are not compared | the value is named with `ROW_INSERTER` | an update between the insert and the first query of the row |
| a value of `RETURNING` that is over 60 s old | it expired | it no longer expires | a pool's idle connection keeps its last 32 results |

Tables are merged only between transactions, and by their last use. Otherwise the second table of a transaction would evict the query that was restored for the first.

**Open.**

- A `DELETE` after the 1,000 lookups and the `VACUUM FULL`. Its false conflict would [keep the row from being erased](discarded-cut-prevents-erasure.md).
- A large commit whose oldest query had the same value as the latest. Comparing all queries [took up to 90 times as long](large-write-after-many-aggregates.md), and naming all unchanged values fills the 4,096 entries of a commit.
- The limit of written rows. Without the record of its own writes, a connection that kept its queries would conflict with itself on each of those rows. No fix was tried.
- `RETURNING` beyond 32 commits or 1,024 rows. Merging those values into queries was rejected on paper: own writes are only tracked while a query exists, so a sole writer would conflict with itself.
  If they were tracked, `INSERT ... RETURNING *` would fill the 4,000 written rows, and the connection would forget its real queries.

**Test.** `writes/test_read_tracking_limits.py`, with expected failures for the open cases.
