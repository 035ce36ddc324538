# A node that failed just after a heal hid the later writes of all others

**Found by.** An independent, model-run test of the core under faults.

**Symptom.** A node took 10 MB during a partition, and was killed or cut off again 0.2 s after the heal. Until it returned, no write at a healthy node became
visible to another client. An `UPDATE` of a row that was 20 s old changed nothing.

**Cause.** Gossip merges whole frontiers. Each later one had the backlog, which no reachable replica held, so none was readable.

**Fix.** Once its readable frontier is 2 s behind, a node adds its own published commits whose dependencies that frontier covers. It sends the result to two random
nodes in each round, and a receiver merges it if its replicas can read the join. Each step keeps the frontier causally closed. The extension also enters all later
retained frontiers, so they stay ordered. A node whose commit is overtaken by its later ones reports a stall, which keeps the time in the notices before that commit.

Rejected by reasoning:

| option | why not |
| --- | --- |
| Lower the unreadable entry | A frontier does not tell which other entries depend on it. |
| Merge a frontier only once it is readable | Replicas learn from it what to pull, and dependents are published against it. |
| Add a commit together with its token | The token of a deferred commit lacks the writes that it must follow. |

**Cost.** A new peer message. While a node's frontier is overdue, it sends two messages of two whole frontiers each, at most four times a second.

**Limits.** These commits still wait for a readable whole frontier, with a notice: deferred ones, and those whose node stops or restarts before it has added them.
Commits that alternate between nodes become visible at one link of the chain in each round.

**Tests.** `test_healthy_nodes_see_the_writes_of_each_other`, `unreachable_published_commits_hide_only_their_dependents`.
