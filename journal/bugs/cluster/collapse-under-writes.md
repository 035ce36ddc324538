# An overloaded cluster stayed saturated after its clients had stopped

Class stop. It was found in [the third run on 300 machines](../../design/where-the-time-goes.md#the-cluster-collapsed-under-writes).

## How it showed

Minutes after the last write, the median node sent 12,500 control messages a second, against 250 when warm. The replication lag grew by one second each second, although only about 700 commits were missing.
Sixty local nodes on eight cores showed the same after 30 s on one core: their control messages rose from 400 to 6,800 a second, also after the clients had stopped. A temporary counter for each kind of message named the senders.
The 300 machines had no such counter, so their shares are inferred.

## Cause

The drivers of the three regions use the same roles, so each client writes at three nodes, and each commit first asks the other two for the client's last write.

1. A node that answers after 250 ms plus 1 ms for each node is *silent*. A lookup then asks **all** nodes in its place.
2. If any of those is late too, the commit is deferred. In an overload, one always is.
3. A deferred commit is published after a lookup in which no writer is silent. That lookup was repeated twice a second, asked all nodes for each silent writer, and **discarded late replies**.

With five clients on a node and two other writers each, 300 nodes make 12,000 requests and replies a second. Those kept the replies late, so no lookup succeeded. Four further loops added to that.

| loop | cause | fix |
| --- | --- | --- |
| Lookups | See above. | A lookup that cannot be complete asks only the likely mirrors, after one request to all. That of a deferred commit stays open, and keeps late replies. |
| Takeovers | A mirror pushed an origin if its node did not answer within 500 ms, and ignored the late answer. It then also ran that origin's lookups. | A late answer ends the takeover, and lengthens the next timeout. |
| `TransferRequest` | Each late push, of each origin to each of 100 replica sets, was polled once a second. | Only the bulk lane, whose timeouts are long, polls. A late reply lengthens the next timeout. |
| Directory | Each late node was asked for its clients. A reply listed all recently *updated* entries, and each reply updated them. | It lists the recently created ones. |
| Hedges for changed rows | Each of the three levels of a gather asked three candidates after 80 to 350 ms. | The delays grow while hedges lose. |

Probes, pings, demands and the requests for sources, chains and directories were also repeated at a fixed interval for each peer or origin. Their interval now grows with their number, so each kind has about 100 a second.
The rounds of deferred commits take turns in asking all nodes, because each reply has a whole frontier.

## The second collapse, after a heal

With these fixes, 300 machines kept a median of 0.23 s under writes, and survived a killed node, a paused one and 300 queries a second. The heal of a region cut of 43 s then saturated them again, also after the clients had gone.
The median node sent 4,500 control messages and 13 MB a second, and the rows of dimensions took more CPU time than that. These causes are inferred from the profiles and the code.

| cause | fix |
| --- | --- |
| The cut had deferred the commits of all clients, and each took an origin. A cut in a request had grown to about 30 kB, and each reply to a round had a still larger frontier. A round asked all nodes if an owner was merely suspected. | It does so only if the owner is absent, or after four unanswered requests. While a publication is overdue, the repairs that send a frontier slow down by a factor of up to four, one for each 1,000 origins. |
| The lookup of a round asked all nodes once in 30 s for each late writer, although it could not be complete. | It asks only that writer. |
| A delay of the event loop counts as a pause, and starts another load of the directory. The replies to the previous load then lost their cursors, so each repeated up to 4,200 entries. | Their cursors count. A load for which no client waits keeps the rate limit. |

With four sessions on each of 18 simulated nodes, and a round trip of 3 s from the heal on, all commits were visible within 24 s of the last write. **These fixes have not run on 300 machines.**

`a_backlog_clears_at_the_speed_of_the_spare_bandwidth` failed with a first version that kept the cursor of every duplicate reply, which only changed the sizes of a few messages. Its catch-up usually takes 40 to 48 s, but one of six seeds
took 56, 66 and 71 s in three builds, the first of them without any of these fixes. The limit is 69 s. That tail is unexplained, and an unrelated change can move it to the test's seed.

## Tests

| test, with 30 simulated nodes unless stated | before | after |
| --- | --- | --- |
| `late_messages_hide_no_commit_and_cause_bounded_traffic`: every message takes 500 ms | still hidden after 40 s | visible while the delay lasts |
| `lookups_during_a_region_cut_do_not_ask_all_nodes` | 13 times the usual messages | under 6 times |
| `mirrors_leave_the_pushes_to_a_node_whose_replies_are_late`, 12 nodes | 2,407 pushes of mirrors | under 50 |
| `late_directory_replies_do_not_repeat_their_clients`, 6 nodes | 96 kB in the first 5 s, and 119 kB in the next | under a quarter in the next |

`overload_tests.rs` counts the probes, demands and requests for frontiers of one node of 300. The hedge delay has only a unit test of its rule.

## Cost

- With hundreds of suspected nodes, a suspicion lasts up to 3 s instead of 1 s.
- After a heal that membership does not notice, a deferred commit is published up to 2 s later.
- A deferred commit may lack a dependency on its client's write at a silent node, if only an unreported mirror that the last search has not found holds that. It is still published after that write, but the two can be listed as a conflict.
- A mirror takes over up to 10 s later from a node that has just been slow, unless membership reports that node as down.

## What failed, and wrong guesses

- The first guess was that old labels made each background round call all owners. Those requests hardly grew after the clients had stopped.
- Rate limits alone held the local cluster at 1,000 control messages a second, but its lag still grew: a lookup needed every writer to answer in time. So late replies had to count.
- **The local runs do not show the recovery.** Sixty nodes need more than eight cores even without a fault, and stayed saturated with the fix, at 500 to 800 control messages a second. With 36 nodes, both builds recovered within 30 s.
  With 45, the lag of the fixed build fell from 54 to 24 s in the last sample.
- Timeouts that follow the measured round trip would also avoid the deferrals. I did not build them, because a client of a node behind a slow link would then wait for that link in each commit.

With a delay of 500 ms and one session on each node, 300 simulated nodes sent 460 to 1,520 messages and up to 1.5 MB a second each, against 150 and 0.17 MB without it. Most of those bytes are frontiers.
With 120 nodes, the messages were back near their usual rate 6 s after the delay had ended. The simulator has no limit on CPU time. A deferred client also still takes an origin of its own, which lengthens the frontier.
