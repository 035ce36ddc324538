# Each query repeated the search for the sales of unpopular items

Class stall. It was found by the benchmark on 30 machines, with a fifth of the price changes going to unpopular items. The first 80 s of traffic had a p99 of 17 s, and 30 queries a second built a backlog of 34 s.

Until a partial aggregate has the slopes of all keys, such a change costs a search of the key column of each segment that has the item. Each task searched only for the changes up to its own cut, in turn under the
lock of the view. One search reads the whole column, so the work grew with the number of queries, and a backlog never shrank.

A search now includes the keys that the node's [history](../../design/changes-ahead-of-queries.md) lists after the task's cut, and the node keeps the found rows for the tasks behind it.
`searched_keys_need_no_further_search_also_without_rows` tests that store, and the random histories of `partial_aggregates.rs` compare the answers that use it with scans. No test counts the searches of a backlog.
