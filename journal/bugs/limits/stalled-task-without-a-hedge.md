# A stalled task was never repeated once the stage had used its hedges

Class stall. An independent run on 30 machines (by a model) found that one query took 79 s with 0.6 s of CPU after a node was killed and restarted, while later equal queries took under a second.
That run kept no trace of the query, so the causes below come from reading the scheduler, and each is reproduced in its model. That one of them caused this case is an inference.

- A stage of 30 tasks may hedge three, and a hedge that had won still counted. A kill delays many tasks briefly, because the dead node also owns dimension rows. Those tasks used the budget, and the one task that then waited for a
  build on a cold replica got no second attempt. Later queries had their whole budget.
- A task with two attempts never got a third, although the third replica could be the warm one.
- A replica that an earlier query had suspected was probed only if the task had no other node. So it stayed unused for the whole query.

A task is now *stalled* once its latest attempt has run four times the limit of a straggler. It then gets another attempt whatever the stage has used, on the credit that limits the hedges of all queries of the coordinator.
The suspected replicas of a late task are probed. A [delegate](../../design/delegated-scans.md) also answers a waiting query with any later execution that ends first.

My first version had no limit across queries, and failed `unevenly_busy_cluster_is_hedged_within_the_budget`.
The tests are `stalled_task_is_hedged_after_others_have_used_the_budget`, `task_whose_hedge_stalls_too_runs_on_the_third_replica` and `later_execution_answers_the_queries_of_a_stalled_one`. No test covers the probe.
