# A slow coordinator gave itself all tasks, and no other node repeated them

Class stall. [A measurement on three local nodes](first-price-changes-multiplied-the-work.md) (by a model) had queries of about a minute, whose slow coordinator ran two or all three tasks.

**Cause.** This follows from the scheduler's rules, and its model shows it. A node that is stopped for most of the time sees its probes expire, and suspects healthy nodes. A query that starts then gives their tasks to the coordinator.
It probed a suspected replica only for a late task, and no task is late before half of the stage has ended.

**Fix.** Until then, a task that has run for 300 ms beside another on the same node probes the suspected replica that it has skipped. Once that answers, it gets a hedge on the coordinator's credit.

**Cost.** A long query that starts during a brief pause of a node runs that node's task twice.

**Test.** `tasks_of_a_slow_coordinator_are_hedged_on_the_nodes_that_it_has_wrongly_suspected` in the scheduler's tests.
