# Tests whose outcome a pause of a node decided

**Found by** repeating tests on two to four cores, with random pauses of single nodes for up to 2 to 4 s.

| test | outcome | change |
| --- | --- | --- |
| `test_aggregate_queries_do_not_slow_a_later_write` | 4 of 24 runs exceeded the limit | It measures the node's CPU time, with the same limit. |
| `test_client_without_a_token_reads_after_a_replacement_is_added` | This strict `xfail` passed in 9 of 12 runs. | It is no longer strict. |
| `test_vacuum_of_a_small_table_finishes_without_room_for_all_blocks` | Its load got `53100` in 1 of 8 runs. | The load repeats that insert. |
| the control of `test_vacuum_of_a_small_table_refuses_no_insert` | An insert got `53100` in 1 of 8 runs. | It is a non-strict `xfail` too. |

The last two presumably meet the open bug that an ordinary merge can use the disk reserve, because a pause of 1 s in the inserts starts a merge of their blocks. The other 34 strict `xfail` cases without an upgrade failed as expected in two runs each.
The simulation of `a_backlog_clears_at_the_speed_of_the_spare_bandwidth` is deterministic: two runs gave identical reports, with 46 s against a limit of 69 s.
