# One old label made a region's blocks stale

**How it shows.** It was found by reading. Above 18 nodes, a relay gathers the changed rows of a dimension once for its region, since the oldest label among the requests. After a long pause
or network partition of one node, those were too many to list. Every node got that answer, and fetched its blocks again.

**Fix.** A request gets such an answer only if the gather started at its own label. Otherwise the relay gathers again, once for all requests with the newer label.
A real price feed therefore costs one or two more gathers, which the owners end at their limit.

**Test.** `an_old_label_does_not_cost_the_other_nodes_their_changes`, for refreshes and for queries.
