# Telling a dashboard that writes are missing

## Problem

Superset discards notices, so it showed a total without one region as a success. Meanwhile, 17,973 of 18,029 commits got a notice while one node was down.

## Which time `complete_until()` returns

The options were reasoned through, not measured.

| option | why not |
| --- | --- |
| The timestamp of the cut | An idle or unreachable node does not show in it. |
| The current time while no notice is due | It is wrong in the first seconds of an outage, when no node has noticed yet. |
| A watermark that each node adds to its gossip | It would be a few seconds old instead of 15, but an idle cluster would never stop gossiping. |
| **The earliest completeness time of any node, which the notices already use** | |

So the function is 15 s behind in a healthy cluster, and `max_staleness` refuses values below 20 s instead of failing every query. It subtracts a duration of the
cluster clock from the local wall clock. The time in a notice is that of the silent node's clock, which could be ahead. The random runs of the simulator
check after each step that no cut lacks a commit which is older than the staleness that it reports.

A transaction is judged by the moment at which it chose its cut. Otherwise a long export would fail halfway without any fault.

## The notice of a commit

An outage is identified by the completeness time of its node, which stands still during it. So an idle connection also gets the notice of the next
outage of the same node. A node that has only missed a deadline is named each time, and a statement that reads has the notices of a query.
