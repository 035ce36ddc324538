# An unreachable dimension discarded partial aggregates

An independent run (by a model) on 30 machines killed one, and cut off its region for 45 s. Each node of that region lost all its partial
aggregates within 10 s. After the heal, the main query waited for up to 216 s.

**Causes.**

1. Each error of a correction counted as "cannot be corrected", and removed the partial aggregates. An unreachable owner, too many
   changed rows and an owner that lacks a commit of the label had one SQLSTATE.
2. Each build that then failed doubled the number of queries that scan before the next build. So after the heal, dozens of queries
   scanned at once, each with its own lookups, while later ones found the finished build. This cause was read, and not measured.
3. A task waited only 0.5 s for a holder of the view's lock that had not yet begun its build, and then scanned. This was also only read.

**Fix.** The three errors differ. After an unreachable owner, a timeout or a lack of memory, a query scans and keeps the partial
aggregates, and the maintenance skips its run. A build that fails on an unreachable dimension does not delay the next one. The tasks that waited
for it scan, which names the unreachable partition, and do not repeat it in turn. A task that would scan waits for any holder as for a build.
`discarded_aggregates_total` counts discards by reason.

**Cost.** An owner may lack a commit of the label for seconds after a heal, or forever if the commit is void. The maintenance waits in
both cases, and a query builds again after its retries. So a standby replica with a void label is rebuilt only when it first serves.

**Tests.** `test_partial_aggregates_survive_a_region_cut_beside_a_dead_node` and `test_bulk_change_of_a_dimension_is_counted_and_rebuilds`.
