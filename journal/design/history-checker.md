# The history checker

## Problem

Each crate had tests by its author, but nothing compared the whole system with the promises from outside. A check that shares
code with the database shares its misunderstandings, so `tools/checker` uses only the binary and SQL. Its author wrote none of
the database, apart from the two fixes named below and the bounds checks in [fuzzing.md](fuzzing.md).

## Design

**No search for an order.** Jepsen-style checkers infer an order from values, which is expensive and needs special workloads.
Here the server reports each commit's id and each query's cut. That splits the problem in two linear checks: the rows equal
the writes in the reported cut, and the cut has the promised properties. A server that misreports its cut fails the first.

**Writes without a response** are optional, but only whole. Once any query has shown one, it must stay. For counters the
optional amounts are random up to 1e9 and the total must be a subset sum, so a lost increment cannot hide behind one.

**Few writes per key.** "Every value is current, in `system.conflicts`, or was seen by a later write" is nearly always true of
a hot key, because some later write has seen everything. So a key gets about four writes. A write by key reports the cut of
its own read, which gives its exact dependencies. With conflicts of updates suppressed, 15 s of load gave 1,128 findings.

**Disk faults wait for visibility.** A node that is alone acknowledges with one copy, and that copy is not promised to outlive
the disk. So a disk fault starts once all earlier commits are visible at all nodes. The clients keep writing during it.
The sealing of a lost log is therefore not exercised here, only in the simulator.

**A failed query needs a cause.** It is justified if the faults of the last 5 s leave a partition without a reachable replica,
or if a client that changes nodes meets a network partition or two unreachable nodes. One dead node justifies nothing.
The 10 s limit is applied to a whole transaction of up to three queries, which is stricter than the promise.

**DDL is a chain.** One client takes a table through `CREATE`, `CREATE VIEW`, `ADD COLUMN ... DEFAULT`, `TRUNCATE` and `DROP`,
each step in the session of the previous one. So the table has five possible states, and any client's cut selects one.

**Not covered:** a missing fsync (SIGKILL keeps the page cache), wrong clocks and a full disk, which the simulator has; and
concurrent DDL on one name, `CHECK` constraints, roles and writes by predicate.

## Pools, equal updates and changing prices

Release 0.1.0 passed this checker, although ordinary clients broke three promises without any fault. The workload hid them: every
value was unique, every write named one key, no client had two connections at once, and the joined dimension never changed.

| promise | check | on release 0.1.0 |
| --- | --- | --- |
| Every read of a client without a token reflects its writes at other nodes, also the read inside an `UPDATE` | The cut holds each write that any connection of the client had acknowledged | `ReadYourWrites` 2,211 |
| Its writes become visible in the order of their acknowledgements | The check of causality, with the client's earlier writes as dependencies | `WriteOrder` 2,437 |
| An overwritten equal update and a concurrent change of a key are conflicts | Values cannot identify the loser. So n writes of which none has read another need n - 1 conflicts, and serial writes must have none | `Conflicts` 4,326 |
| Increments from `VALUES` all count | The existing subset sums | `Increments` 2,800 |
| A node that is cut off accepts lists of keys | No such write may fail | `WriteAvailability` 3 |
| A join uses the dimension of its cut | One transaction reads the join and both inputs; the checker joins them itself. `EXPLAIN` shows the fused semi-join for three quarters of these, and the fused broadcast join for the others | held |

The run was `--faults kill,partition --phase-seconds 4 --duration-seconds 40 --rows-per-second 3000 --stores 8 --seed 2001`.
Each node's final read repeats the findings about conflicts.

An omitted write of a client without a token needs a cause and a notice. The cause is that its node is unreachable, and that a
network fault or a fault of a second node may have removed the mirror; or that the reading node was paused. The notice may be missing only for
a write behind a partition that is under 5 s old: to know of it, a node would have to ask all others before each statement.

The first run against the fixes found that an increment from `VALUES` failed with `23502` on a `NOT NULL` column whenever its rows
were unreachable. With that fixed (fcef9b9), seeds 2005 and 2006 had no violation in about 170 s with 30 faults, at 500 rows/s from the stores.

**Upgrades.** Six nodes of release 0.1.0 were upgraded one at a time under inserts, increments, updates and deletions. All 8,224
acknowledged inserts and all increments survived, and the replicas exported identical bytes. An earlier build already had the new conflict
rule, but still the old version number of the peer protocol. There the nodes exchanged deltas that they could not all decode, and every
replica ended with another digest. So a change of any peer message must raise that number.

## 60,000 rows a second

The first version wrote 8,000 rows/s, and its record and its check grew quadratically. A run of 10 minutes now has a million
transactions and 40 million rows.

| cost | change |
| --- | --- |
| Restarts leave up to 700 origins, and a cut was a map with string keys | An origin is an index, and a cut an array |
| The causality check kept a cut for each commit | It keeps one for each sequence that a read has reported, and skips what the client's previous cut has shown closed |
| A fifth of the scans returned every basket | A scan covers 600 baskets at a log-uniform distance from the newest. A grouping of all rows by 1,400 stores replaces the full scan; the baskets without a response spread over the stores, so each subset sum stays small |
| A closed loop slows down with the cluster | 128 store clients share one open-loop schedule, and resend until they are acknowledged |

The record takes about 30 MB. The final reads of every basket in seven shapes, the exports and the check take about 100 s
together on 8 cores. A basket has 46 lines on average, so the load is about 1,500 transactions a second.

## Planted bugs

Each check has a unit test with a planted history. In addition, eleven bugs were planted in a build of the database that was not
committed, one at a time (6 nodes, 15 s; without faults unless stated). All were found.

| planted bug | findings |
| --- | --- |
| the cut ignores the token | `ReadYourWrites` 1,499, `Conflicts` 120, `MonotonicReads` 1 |
| a scan reads past its cut | `ExactAnswers` 466, `Increments` 365, `Atomicity` 277, and two more |
| a scan includes superseded rows | `ExactAnswers` 638, `Conflicts` 434, and five more |
| a concurrent update records no conflict | `Conflicts` 1,128 |
| a concurrent increment is dropped | `Increments` 2,028 |
| a resent row is a conflict | `Conflicts` 79,716 |
| other nodes' answers about a client are ignored | `ReadYourWrites` 15 |
| publishing ignores dependencies (partitions) | `CausalConsistency` 540 |
| one dead replica makes a partition unreadable (kills) | `QueryAvailability` 130 |
| no mirror copy (emptied disks) | `Durability` 84, `Increments` 192, `Convergence` 2, and three more |
| no notices (partitions) | `StalenessNotices` 92. That build also had fault G below, so this row proves less |

A second series was planted in commit ce3c277, behind an environment variable. The simulator ran seeds 0 to 26, which pass
without a bug. The checker ran for 10 to 60 s at 2,000 rows/s, with the faults in parentheses. An empty cell was not run.

| planted bug | simulator: failed seeds of 27, and the main check | checker |
| --- | --- | --- |
| no fsync of the commit log | 25, durable copies | |
| a failed fsync is acknowledged | 4, durable copies | |
| no sync of the log's directory | 26, durable copies | |
| no fsync of storage's log | 24, durable copies | |
| no fsync of a segment | 27, durable copies | |
| a commit leaves the log with one replica | 4, durable copies | |
| a commit does not wait for its mirror | 0; five scenarios fail | |
| a cut-off node refuses writes | 15, the errors of commits | `WriteAvailability` 101 (partitions) |
| a cut-off node waits for a mirror | 3, all commits end | |
| a write by key fails with its read | | `WriteAvailability` 143 (partitions) |
| a timestamp ignores the token | 24, the timestamps of receipts | |
| the cut ignores the token | 27, cuts against tokens | |
| a read does not enter the token | | `CausalConsistency` 19, `MonotonicReads` 10 (partitions); nothing without faults |
| a scan reads past its cut | | `ExactAnswers` 174, `Increments` 140, `Atomicity` 121 |
| each query of a transaction takes a new cut | | `Increments` 106, `ExactAnswers` 59, `Atomicity` 32 |
| a lagging replica answers | 25, lookups against vectors | |
| a retried task's output is taken twice | 24, the rows of scans | `ExactAnswers` 84, `Atomicity` 17 (kills, pauses) |
| a retried task's partition is skipped | 24, one attempt of each task | `Atomicity` 50, `ExactAnswers` 40 (kills, pauses) |
| a concurrent update records no conflict | 27, conflicts | |
| `TRUNCATE` does not start a new generation | | `Atomicity` 18 |
| an error names no partition | | `NamedFailures` 414 (partitions) |
| no notices | 0; five scenarios fail | `StalenessNotices` 1,721 (partitions) |
| no anti-entropy | 24, convergence | |
| a node aborts when a peer returns | | `ProcessStability` 181 (kills) |
| a seal ignores the logs | 1, convergence; one scenario fails | |
| a seal ignores that a commit was replicated | 0, and no scenario | |

Two scenarios were meant for the last bug, but nothing in them depends on a lost commit, so presumably no inventory starts. The new
`a_lost_log_and_a_lost_partition_void_no_replicated_commit` fails with the bug and passes without it.

A third series was planted in commit a5dd4e5 against `Backups`, `Redundancy` and `Expiry`. The checker ran once for each bug, for
20 to 45 s with `--nodes 4 --rows-per-second 2000 --stores 8`, without faults unless stated, and with `--resize 5,4` for the
layout bugs. The simulator ran 20 seeds from 1000000000 unless stated. Two runs of the checker, those 20 seeds and the 18 layout
scenarios pass without a bug. An empty cell was not run.

| planted bug | checker | simulator: failed seeds | failed tests |
| --- | --- | --- | --- |
| a backup reads one partition at its replica's newest state | `Backups` 8 | | |
| a backup skips one partition | `Backups` 10 | | |
| a backup skips the table with a retention policy | `Backups` 1, with the first new check below | | |
| a new layout has two replicas of one partition | the wait for the change expired after 120 s; the run was interrupted at 340 s | 2 of 200, the change never ends | 5 scenarios, two by the count of copies |
| a node enters the next phase without the others' confirmations | | 1, cuts against a client's writes | at least 4 scenarios |
| copying and synchronizing are confirmed before the replicas hold the rows | | **0** | 1 scenario, `copying_respects_the_rate_limit` |
| a handover is confirmed before the new replica holds the rows | | **0** | **no scenario** |
| both of the last two, so an old replica can be dropped too early | **nothing**, also with `--nodes 3 --resize 9,3` and pauses | **0 of 200** | the same scenario |
| the bound of an expiry is 3 s too recent | `Expiry` 177 | **0** | 3 of storage |
| a scan ignores the bound | `Expiry` 54 | **0** | 4 of storage |
| a concurrent update returns an expired row | **nothing** (partitions) | **0** | 2 of storage |
| a late row is no conflict | | | 2 of storage |

**No count of copies found a replica that may be dropped too early.** Presumably the new replicas pull so little data that they
hold it before the phases have passed, so the bug had no effect. `an_old_replica_stays_while_its_new_owner_cannot_refill_a_lost_disk` was added, and fails
with the premature handover.

The simulator reads its expiring table only by key, never updates it, and does not compare a bound with the clocks. The checker
writes an event at most twice, from one session, and accepts the absence of an updated event once its first time has expired. It
also does not require the conflicts of late writes. So only storage's tests cover those rules.

The series led to three changes of the checker. It compares the restored events whose time is in the future. A removed event must
stay absent at every later cut, and not only in the same session. A run without a backup or a layout change prints `untested` for
that promise, where it printed `held`.

One run reported 441 bounds as too recent without such a bug. The machine's wall clock had stepped by about 16 s in its first
second, as the times of the checker's own events show. The check assumes that the wall clock follows the monotonic clock.

## Review of changed checks

**Seeds 925 and 1013 of the simulator** were traced on commit 737c27f. In both, node 1 could not write a batch to its full disk
and returned an error, its mirror stored the batch, and the mirror's disk was then replaced. The seal of node 1's origin ends
exactly at its last acknowledged commit (12 and 11). So the old check, that only a replaced node's origins are sealed, was wrong.
But its replacement, that any seal is allowed once any disk was replaced, was **less strict than the promises**: it would pass a
seal that voids an unacknowledged commit which a query had read.

**The exemption for seeds 77, 438 and 493** was right for commits that were acknowledged alone. It was **also too wide**: it
exempted mirrored commits that follow such a commit in their origin, and the code could indeed lose those after a fourth
isolation. Commit e792eed fixed that.

The review proposed three assertions, which held on seeds 0 to 999 of commit ce3c277 (55 seals). Over 32,000 seeds their strict
forms did not, so the system is weaker than the documentation was. The simulator has the weaker forms (bc19a01), and
`docs/guarantees.md` now lists the first and the third exception as not promised. Both need a destroyed disk.

| proposed assertion | result |
| --- | --- |
| No mirrored commit is void | Kept, except for commits that started before a mirror answered again, or that follow a failed write in their origin |
| No log holds the commit after a seal | Kept for copies that the mirror had confirmed. In seed 16268 a failed fsync reappeared after a power loss |
| A seal on a node with its original disk voids nothing that was readable | Removed. It failed 18 times, each time for an unacknowledged commit whose only copy was on the destroyed mirror |

| other change | verdict |
| --- | --- |
| simulator, c659dca: the last scan starts 5 s after the heal | equals the documented grace period |
| simulator, c659dca: convergence includes that conflicts are readable | a further condition within the same limit |
| checker, 97c475a: a disk fault ends only if its node is still up after the digests were read | reviewed by another author: a further condition within the same limit. Before, a slow query returned the digest of a replica that had just been emptied, and the fault was recorded as over during the refill |
| checker, 8192406: and only if each replica has half the rows of its peers | reviewed by another author: likewise. See V |

These were reviewed by reading, by an author of neither the checks nor the database.

| change | verdict |
| --- | --- |
| checker, 7a3374b | stricter: a refused `SHOW` is a broken connection again, which `57P03` does not excuse |
| checker, c27c372 | stricter. It still accepts the name of any table and of any node |
| checker, dd8f4e0 and ca4ff42: a replica may lag if a second fault follows within 5 s | **less strict**, but within the documented exemption for lagging replicas. It lasts for the whole second fault, and does not test that the session has read a write which the replica lacks |
| simulator, b251529: `cut_choice.rs` | as strict: the same assertion, with one more case. The new scenario ignores the result of `check_notices`, so it would also pass if no notice were ever needed |
| simulator, `notices.rs` | its limits of 10 s and 15 s are within the documented 15 s. Two exemptions are **wider than the promise**: a notice without a region counts for all regions, and once a node's disk was replaced, its later commits need only some notice, or none without a mirror. The checker has neither |
| simulator, 43d28c1: a refusal for discarded rows | narrower in the message, wider in accepting the expiry at any node. It matches `docs/retention.md` |
| storage, a5dd4e5: the model in `random_expiries.rs` | the same comparisons, and it fails without the new rule. But it repeats the implementation, so it **accepts the loss below**, which `docs/retention.md` does not |

**The rule of ede2fe1 and a5dd4e5 loses a row that has not expired.** A node that is cut off updates any column of a row. Later,
the other side raises the row's time, and then an expiry passes the old time. After the heal the first update is replayed first,
counts as late, and removes the row, which still has its old time at that point. On three real nodes, a row with a time one day
ahead disappeared, and left two `missing_row` conflicts without its other values. With `ON CONFLICT DO UPDATE`, another column
became NULL without a conflict. An update must not count as late for an expiry that has seen a later assignment of a live time.
No history was found in which an expired row returns or replicas diverge. [expiry.md](expiry.md#a-row-that-returned) has the fix.

A second review by a model **did not approve** dd8f4e0 and ca4ff42. The old check did exceed the promise, but the new one excused 19% of the node
time during network faults in three runs, and ca4ff42 excused two failures that the system could avoid. We reverted ca4ff42, and took
that review's narrower rule (9%): the replica must have lost all its peers, and a disk fault or a rolling restart is no first fault.
The review also found that an unconfirmed node counted as one of the two remote copies, and had the simulator require the expiry's
commit id in a refusal.

**A later review found six checks that were looser than their promises.**

| check | now |
| --- | --- |
| Any network fault excused a failed query of a client that changes nodes | The client must have written or read a commit of an unreachable node. A dependency that it gains from a shared origin is no excuse |
| A replica "may lag" after two faults | The client must require a commit from the time of the first fault, unless its node saw the replica as down. A scan that has already read those commits at that node disproves the lag |
| The tests' grace period was 30 s, over a load of 20 s | The documented 5 s |
| The simulator accepted any notice without a region, and exempted a node for ever once its disk was replaced | Only commits from before the replacement and without a mirror are exempt. Requiring a region in every case failed 5 of seeds 0 to 99, each at a node that could not write its disk and said that it may lack the writes of all regions. That notice is true, so it alone counts without a region |
| The tests of backpressure and of a delayed expiry slept, and then asserted that nothing had happened | They wait for a control query and a control expiry, which prove that the work had time to happen |

**A third review, by an author of neither the checks nor the database, replaced the remaining inferences by evidence.** It confirmed the
last three rows above by reading.

| check | was | is |
| --- | --- | --- |
| A lagging replica; a foreign token | Inferred from the schedule: two faults in a row, or any network fault beside a commit of an unreachable node | One rule. Probes record each node's replica vectors, log ranges and stable frontier. A failure needs a required commit that no reachable replica can obtain from a node that it reaches. A mirror on the reader's side therefore makes the failure a violation |
| Overload, in the tests only | Any omission with a notice | The notice, and a probe of the reader's or the writer's node that was 60 ms late during the read or the 250 ms before it. A probe passes through the SQL and the replication thread |
| A write behind a new partition | No notice needed for 5 s, against a documented 4 s | Always needs the notice, since reads wait for a lease |
| The simulator's client after a heal | Any time for which its node counted as down; no statement | At most 4 s. A test on real nodes updates and deletes by key and by predicate, and enlarges the backlog until another client proves that it was not yet reconciled |

A fourth review confirmed the first row, and led to four more conditions. A probe or a statement must have waited for the whole 250 ms. A
reader's pause counts only until 250 ms after its end, not 5 s. A further fault no longer stands for a lost mirror if the probes show the
write only in reachable logs. The tests assert the 10 s of a failure and the 15 s of a notice, extended by the measured stalls.

Options for the evidence of a lag: `system.replicas` has only digests, and waits for unreachable nodes. Asking the nodes after a failure sees
the state after a heal. Storing every sample would take gigabytes at 300 nodes (computed), so only those near a failure enter the record.
For overload, the run-queue times in `/proc` miss a slow debug build, and do not exist for `attach`. What remains inferred is a write
whose commit id its client never learned: it justifies a failure if its node is unreachable, and so is a node whose log holds commits of that node.

## Violations

| | symptom | cause | fix |
| --- | --- | --- | --- |
| A | During a region cut, a client that never left its node got `58R01` on every read | One token with an unreachable dependency entered a deferred origin. The least-recently-used rule put other sessions behind it, and they carried it to all four origins within 2 s | Deferred origins are chosen by the risk of their dependencies |
| B | 220 commits stayed invisible for 16 s, without a notice | The same, and a lost push that stalled its stream | A node with old unpublished commits is named in the notice |
| D | A scan omitted a tokenless client's write at another node, without a notice | That node had restarted with an old or empty disk, and answered that it knew no such write | It marks its answer as partial until its old commits are stable |
| E | After one flipped bit in a segment, the replicas never converged | Nothing repaired a segment; maintenance failed every 5 s | The files are set aside and the node recovers |
| F | A client carried its token across a partition, and got `42P01` for its own table | An unknown name was an error even if the catalog lacked the token | It is `58R01` |
| G | For about 1 s after a long outage, answers lacked 30 s of writes without a notice | The peer was up again before its frontier arrived | It stays in the notice until its commits are in the cut |
| H | After all replicas of a partition restarted, every scan failed for 13 s | A large push to the old process waited for its long timeout, and a waiting query did not ask the log's holder | A restart ends the push; queries demand published commits too |
| I | A node acknowledged writes for 2 minutes that no other node ever got | One digit of the layout in `identity.json` had changed. The file was valid JSON, but peers refused the node | The file has a checksum (by the checker's author) |
| L | A key lookup failed with `58R01` when its own node resumed after 7 s | All three calls failed on resuming, presumably on connections that the peers had closed | A lost call is repeated once, and a pause does not count towards the timeout (by the checker's author) |
| J | After a plain SIGKILL, nodes with intact disks declared them old, and refused queries for up to 15 s | Probably a mirror held a batch that the node had not written yet | Own commits just after the disk's last one no longer start a recovery |
| K | After a replica restarted, the cut of the whole cluster stood still for exactly 15 s | The fix of H watched a push, but not its forward to the other replicas | Forwards are watched too |

| | run | symptom | cause | fix |
| --- | --- | --- | --- | --- |
| M | 31, and most findings at seeds 100 to 109 | A damaged segment went unnoticed behind equal digests. When a read met it minutes later, the node refused queries | Only a daily scrub read whole files | Background verification after each start (a46922e) |
| N | 38 | Two scans failed in the first second of a one-way partition | Nodes that could still receive took a frontier that only the other side held | Such a frontier is read only after a round trip (55ba946) |
| O | 33; seeds 105, 106 | For up to 2 s after nodes returned, their answers lacked old writes without a notice for that region | A restarted node did not count itself as behind | It has notices until it holds the others' writes (55ba946) |
| P | 15, 18 | A query failed after 10.05 s | Its timeouts added up | One deadline for each statement (55ba946) |
| Q | seed 102 | A client carried its token across a partition after `ADD COLUMN`, and its `INSERT` got `42601` | The write was bound to a catalog without the token's DDL | It asks a peer, or fails with `58R01` (9ccd2dd) |
| R | seed 102, 240 s | `TRUNCATE`, `INSERT` and `DROP` on one connection left a `dropped_table` conflict | The node's lagging replicas lacked its own DDL | DDL enters its node's catalog at the commit (9ccd2dd) |
| S | seeds 104, 106, 202, 209 | After about 400 s the cores were saturated, refills took over 2 minutes, and queries timed out | 46% of all CPU time encoded and hashed dependency vectors, with an entry for every origin in every commit. Low-priority threads also held storage's lock | A vector is stored as its changes (5cb4609); priorities (2188127); cheaper digests (94f0512) |
| T | seeds 200, 205 | A key lookup failed when its own node resumed after 7 s | Like L, in the call for the catalog's version | It uses the same function (3c36bdb) |
| U | seed 205 | After all nodes restarted inside a partition, clients that never left their node got `58R01` until the heal | Inferred: their dependencies on the previous boot put them in the deferred origins of roaming tokens | A node's earlier boots count as no risk |
| V | seeds 209, 302 | A node refused queries just after its repair had seemed complete | For over a second after it emptied a damaged replica, it was `up` and reported that replica's digest | Such a replica has no digest (b1cad18) |
| W | seed 403 | A node that had just started was paused for 3.6 s, and then failed a lookup without naming its data | The pause counted towards the wait for readiness | It does not (a05d9a3) |

| | seed | symptom | cause | fix |
| --- | --- | --- | --- | --- |
| X | 605 | Three queries of two connections failed at a cut-off node, although its side had every partition | Each had read a new table whose `CREATE` was in the node's catalog, but whose dependencies had not reached that side | A read resolves names at its cut (11c46cb) |
| Y | 608 | The row that a session inserted with its `TRUNCATE` was a `dropped_table` conflict after its own `DROP` | The `DROP` ran at a node that lacked the `TRUNCATE` | The token carries DDL (0241699, 11c46cb) |
| Z | 606 | 1.6 s after a heal, one answer lacked a 15.006 s old write, without a notice for its region | The readable frontier had fallen back | See [outage-edges.md](outage-edges.md) |
| AB | | A write by key whose value was an expression without columns ran a query, and failed with it | | It is a constant (6af10a9) |
| AC | 701 | An expired row returned | See [expiry.md](expiry.md#a-row-that-returned) | ede2fe1, a5dd4e5 |
| AD | 700 | A query failed at a draining node, at the moment of the switch | A node that no longer served had no replicas in its read plans | It keeps them (ede2fe1). `a_draining_node_keeps_the_replicas_in_the_plans_of_statements_that_it_has_begun` |
| AE | 702 | A join failed at a node that reached both sides of a partial partition | Its tasks could not reach each other | They call through the coordinator (ede2fe1) |
| AF | 705 | A lookup failed with `57P01` | A replica's shutdown became the client's error | It is `58R01` (ede2fe1). `shutdown_of_the_last_replica_is_reported_as_unavailable_data` |
| AG | 804 | A session could not read its own bulk commit for 6.6 s | Inferred: its push was stuck, and only published commits could be demanded | Bulk commits can too (165cba9) |
| AH | 805 | A lookup failed during a one-way partition, although two replicas were on its side | Inferred: both had lagged, and the session had read the third | One remote copy no longer makes a cut readable (165cba9) |
| AI | 804, 809 | Seven queries failed at a replica that had missed writes in one fault, and lost its peers in the next | No reachable replica held what the sessions had read | None: see below |
| AJ | 910 | Reads of an unknown table took 23 s, or got no response, at a recovering node | The statement restarted whenever a peer's catalog was newer, which other clients' DDL made it every time | Each source is tried once (b879205) |
| AK | 908 | Two sessions that never left their node could not read until the heal | The readable cut had fallen back behind what they had read. Their commits then counted as blocked, shared origins with roaming sessions, and gained those dependencies | They keep the reserved origins (d578643) |
| AL | 909 | Five queries failed at the start of a partition, because their node lacked a commit of the other side | Unknown. It resembles AK, and did not recur with that seed | None of its own. [The rule for origins](origins.md) removes the cause of AK |
| AM | 1003 | As AK, at a restarted node that reached both sides | Its log had released the session's commit, which was published but not readable | The same (c802da4) |
| AN | 1103 | Four queries of two sessions failed during a partition, after each had dropped a table whose `CREATE` was not yet readable | One `CREATE` was from the other side: a documented limit, which the checker does not know. The other was from the same side; that session entered the shared origins, and we infer that it gained a roaming session's dependencies | [The rule for origins](origins.md) |
| AO | 1107 | The refill of a damaged node took 125 s, against a limit of 120 s | Not reproduced. A node was being added during all that time, on the same 8 cores. The limit is the checker's own: `Convergence` counts from the end of the writes | **Open** |

For AI we considered reading only cuts that the replica in the node's own region holds. One slow node would then make its region stale for
as long as it lags, and a full disk for ever. A cut now waits for that replica for one second. The checker also excuses such a query,
if the replica lost all its peers before it could catch up (dd8f4e0, narrowed after a review in 63c6a4d). That is a relaxation.

AK, AM and AN have one root: the token of a commit includes the dependencies of all earlier commits of its origin, and a node has
few origins. The fixes keep more sessions out of the shared ones. A session with a dependency on another node's unpublished commit still
enters them. To close the kind, a commit would need an origin of its own whenever every shared one has a dependency that it lacks.

One finding was the checker's own: a paused node died of SIGHUP, because the shell that had started the run exited and orphaned
its process group. Nodes now get their own groups. Two changes made the faults stricter: damage goes only to files in use,
and a disk fault lasts until all replicas report a digest. Apart from AI, no limit or check was relaxed. At seed 104 one `CREATE VIEW` failed
while its node lagged, which matches R.

## Runs at 8,000 rows a second

All runs were measured with release builds, nftables in a network namespace, and 32 clients (64 in run 12), on a shared 32-core
machine with a load average between 15 and 250. `T` is `--faults kill,pause,partition,one-way-partition`; "all" is the default.
"Phase" is `--phase-seconds`. A seed was repeated only on a newer commit.

In total: 37 runs, 674 faults, 1,247,909 acknowledged transactions and 331,146 answers. Run 17 never started. One run
without faults, and one of 60 s with kills only that tried to reproduce K, found nothing and are not listed. The findings of runs
11, 13, 14, 23, 24 and 30 were examined only in part; those examined match A, B, F, G, H, J and K.

| run | commit | seed | nodes | faults | phase | injected | writes | reads | convergence | violated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 9ec5f89 | 1 | 6 | all | 8 | 9 | 24,416 | 6,694 | 0.6 s | `StalenessNotices` 118, `ProcessStability` 5 |
| 2 | 9ec5f89 | 2 | 6 | T | 8 | 5 | 15,809 | 4,401 | 1.9 s | `QueryAvailability` 3 |
| 3 | near 8475d8d | 3 | 6 | all | 8 | 10 | 32,893 | 9,058 | 1.0 s |  |
| 4 | near 8475d8d | 4 | 6 | all | 8 | 13 | 36,394 | 10,133 | 0.7 s |  |
| 5 | near 8475d8d | 5 | 9 | all | 8 | 11 | 31,440 | 8,559 | 0.5 s | `QueryAvailability` 1 |
| 6 | near 8475d8d | 6 | 6 | all | 2 | 31 | 34,974 | 9,618 | 0.7 s | `ReadYourWrites` 3 |
| 7 | near 8475d8d | 7 | 6 | damaged-file | 4 | 21 | 31,676 | 8,715 | 120.1 s | `ReadYourWrites` 1, `Convergence` 7 |
| 8 | near 8475d8d | 8 | 9, 5 regions | T | 6 | 16 | 19,998 | 4,936 | 1.0 s |  |
| 9 | near 8475d8d | 9 | 6 | empty-disk, old-disk | 2 | 23 | 30,427 | 8,609 | 0.5 s | `ReadYourWrites` 1 |
| 10 | 898edff | 10 | 6 | T | 1 | 52 | 39,300 | 10,437 | 0.8 s |  |
| 11 | 898edff | 11 | 6 | T | 25 | 6 | 69,132 | 16,139 | 9.2 s | `ReadYourWrites` 1, `QueryAvailability` 2, `StalenessNotices` 612 |
| 12 | 898edff | 12 | 6 | kill | 2 | 22 | 47,567 | 13,234 | 0.7 s |  |
| 13 | 898edff | 13 | 7 | T, empty-disk, old-disk | 3 | 28 | 29,224 | 7,956 | 0.4 s | `QueryAvailability` 1 |
| 14 | 898edff | 14 | 8, 4 regions | T, empty-disk, old-disk | 3 | 20 | 26,166 | 7,368 | 0.8 s | `QueryAvailability` 13, `StalenessNotices` 451 |
| 15 | 3af3c08 | 2 | 6 | T | 8 | 10 | 25,937 | 7,063 | 0.9 s | `NamedFailures` 1, `QueryAvailability` 3 |
| 16 | 3af3c08 | 11 | 6 | T | 25 | 8 | 72,450 | 17,474 | 0.8 s | `ReadYourWrites` 7, `QueryAvailability` 12, `StalenessNotices` 109 |
| 18 | 3af3c08 | 13 | 7 | T, empty-disk, old-disk | 3 | 23 | 21,557 | 5,835 | 0.4 s | `ReadYourWrites` 1, `NamedFailures` 1 |
| 19 | 65addb4 | 7 | 6 | damaged-file | 4 | 14 | 25,002 | 6,913 | 0.6 s |  |
| 20 | 65addb4 | 9 | 6 | empty-disk, old-disk | 2 | 20 | 25,055 | 7,055 | 0.4 s |  |
| 21 | 65addb4 | 6 | 6 | all | 2 | 20 | 22,152 | 6,017 | 0.5 s | `QueryAvailability` 16 |
| 22 | 65addb4 | 22 | 6 | damaged-file | 2 | 1 | 31,950 | 8,030 | 120.1 s | `Durability` 102, `CausalConsistency` 5, `Increments` 160, `Conflicts` 5310, `QueryAvailability` 63, `Convergence` 5 |
| 23 | 65addb4 | 23 | 9 | all | 4 | 13 | 16,412 | 4,428 | 0.7 s | `NamedFailures` 2, `QueryAvailability` 24, `StalenessNotices` 5 |
| 24 | 65addb4 | 24 | 7 | all | 1 | 23 | 18,794 | 5,238 | 0.5 s | `QueryAvailability` 3, `StalenessNotices` 1 |
| 25 | 5474076 | 11 | 6 | T | 25 | 6 | 46,988 | 10,496 | 1.2 s | `StalenessNotices` 14 |
| 26 | 5474076 | 2 | 6 | T | 8 | 10 | 25,680 | 7,063 | 0.8 s |  |
| 27 | 5474076 | 6 | 6 | all | 2 | 18 | 20,786 | 5,742 | 0.5 s | `StalenessNotices` 1 |
| 28 | 5474076 | 13 | 7 | T, empty-disk, old-disk | 3 | 22 | 20,731 | 5,674 | 0.4 s |  |
| 29 | 5474076 | 29 | 9, 5 regions | all | 5 | 15 | 18,572 | 4,989 | 0.9 s |  |
| 30 | 5474076 | 30 | 6 | T, empty-disk, old-disk | 1 | 24 | 17,823 | 4,970 | 0.6 s | `QueryAvailability` 2, `StalenessNotices` 3 |
| 31 | 35f304f | 22 | 6 | damaged-file | 2 | 21 | 47,511 | 13,191 | 0.8 s | `Convergence` 1 |
| 32 | 35f304f | 5 | 9 | all | 8 | 11 | 32,263 | 8,800 | 0.7 s |  |
| 33 | 88c28e3 | 11 | 6 | T | 25 | 8 | 93,382 | 22,619 | 0.8 s | `StalenessNotices` 13 |
| 34 | 88c28e3 | 6 | 6 | all | 2 | 26 | 55,297 | 15,054 | 0.6 s |  |
| 35 | 88c28e3 | 30 | 6 | T, empty-disk, old-disk | 1 | 49 | 41,271 | 11,352 | 0.7 s |  |
| 36 | 88c28e3 | 23 | 9 | all | 4 | 21 | 32,878 | 9,117 | 0.4 s |  |
| 37 | 7eea407 | 37 | 9 | all | 3 | 27 | 32,137 | 8,960 | 0.6 s |  |
| 38 | 7eea407 | 38 | 6 | all | 5 | 17 | 33,865 | 9,209 | 0.5 s | `QueryAvailability` 2 |

## Runs at 60,000 rows a second

Each run had one virtual machine of 8 cores and 32 GiB for its nodes and the checker, release builds, nftables and all kinds of
faults: `rumordb-checker run --duration-seconds 600 --seed S --nodes N --regions R --phase-seconds P`. The rate counts the distinct
acknowledged lines over the whole load, outages included.

| commit | seed | nodes, regions | phase | load | faults | rows/s | writes | reads | convergence | violated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6124a16 | 100 | 6, 3 | 8 | 605 s | 42 | 64,851 | 914,029 | 37,046 | 1.5 s | `QueryAvailability` 47 |
| 6124a16 | 102 | 6, 3 | 4 | 665 s | 55 | 64,207 | 982,978 | 34,842 | 0.9 s | `NamedFailures` 1, `QueryAvailability` 12 |
| 6124a16 | 104 | 6, 3 | 2 | 840 s | 74 | 60,168 | 1,139,886 | 27,324 | 3.3 s | `WriteAvailability` 1, `QueryAvailability` 347, `Convergence` 1 |
| 6124a16 | 105 | 6, 3 | 20 | 607 s | 24 | 66,173 | 950,173 | 43,059 | 1.4 s | `StalenessNotices` 10 |
| 6124a16 | 106 | 9, 3 | 8 | 657 s | 36 | 60,792 | 902,527 | 22,078 | 10.7 s | `NamedFailures` 1, `QueryAvailability` 21, `StalenessNotices` 1, `Convergence` 1 |
| 6124a16 | 109 | 8, 4 | 6 | 611 s | 38 | 60,258 | 834,648 | 22,568 | 9.5 s | `QueryAvailability` 51 |
| 0ae00bf | 200 | 6, 3 | 8 | 642 s | 47 | 64,460 | 955,794 | 35,037 | 1.0 s | `QueryAvailability` 1 |
| 0ae00bf | 202 | 6, 3 | 4 | 677 s | 44 | 47,940 | 725,232 | 14,495 | 18.1 s | `QueryAvailability` 2, `Convergence` 1 |
| 0ae00bf | 205 | 6, 3 | 20 | 640 s | 22 | 65,279 | 978,531 | 42,697 | 0.6 s | `QueryAvailability` 4 |
| 0ae00bf | 209 | 8, 4 | 6 | 708 s | 43 | 53,697 | 853,687 | 18,912 | 1.9 s | `NamedFailures` 1, `Convergence` 1 |
| ec2dde7 | 300 | 6, 3 | 8 | 649 s | 50 | 64,220 | 962,256 | 34,261 | 0.6 s |  |
| ec2dde7 | 302 | 6, 3 | 4 | 664 s | 60 | 55,935 | 840,808 | 22,583 | 2.5 s | `NamedFailures` 6, `QueryAvailability` 19 |
| ec2dde7 | 304 | 6, 3 | 2 | 621 s | 100 | 64,173 | 917,907 | 33,239 | 1.0 s |  |
| ec2dde7 | 305 | 6, 3 | 20 | 644 s | 23 | 63,354 | 933,688 | 29,739 | 1.0 s | `QueryAvailability` 1 |
| ec2dde7 | 306 | 9, 3 | 8 | 602 s | 51 | 64,392 | 894,228 | 31,123 | 0.8 s |  |
| ec2dde7 | 309 | 8, 4 | 6 | 600 s | 50 | 54,179 | 733,914 | 17,947 | 1.4 s |  |
| 08fae24 | 400 | 6, 3 | 8 | 601 s | 57 | 64,638 | 900,506 | 34,316 | 0.5 s |  |
| 08fae24 | 401 | 6, 3 | 8 | 636 s | 47 | 62,586 | 896,153 | 21,647 | 1.1 s |  |
| 08fae24 | 402 | 6, 3 | 4 | 637 s | 81 | 64,780 | 959,148 | 37,510 | 0.7 s |  |
| 08fae24 | 403 | 6, 3 | 4 | 624 s | 71 | 62,297 | 889,530 | 27,952 | 0.7 s | `NamedFailures` 1 |
| 08fae24 | 404 | 6, 3 | 2 | 611 s | 110 | 63,982 | 907,957 | 35,767 | 0.5 s |  |
| 08fae24 | 405 | 6, 3 | 20 | 616 s | 25 | 64,200 | 912,878 | 32,879 | 0.5 s |  |
| 08fae24 | 406 | 9, 3 | 8 | 635 s | 50 | 62,972 | 918,815 | 31,912 | 0.6 s |  |
| 08fae24 | 407 | 9, 3 | 4 | 611 s | 54 | 60,165 | 828,091 | 19,535 | 0.8 s |  |
| 08fae24 | 408 | 7, 3 | 6 | 608 s | 64 | 64,361 | 903,150 | 33,145 | 0.7 s |  |
| 08fae24 | 409 | 8, 4 | 6 | 618 s | 64 | 64,082 | 910,473 | 31,105 | 0.5 s |  |
| 08fae24 | 410 | 5, 3 | 12 | 618 s | 34 | 64,771 | 930,319 | 36,392 | 0.6 s |  |
| 08fae24 | 411 | 9, 5 | 6 | 638 s | 53 | 60,319 | 874,467 | 24,417 | 0.7 s |  |
| a05d9a3 | 600 | 6, 3 | 8 | 618 s | 47 | 63,468 | 895,548 | 27,057 | 0.6 s |  |
| a05d9a3 | 601 | 6, 3 | 8 | 682 s | 58 | 64,500 | 1,022,661 | 41,526 | 1.3 s |  |
| a05d9a3 | 602 | 6, 3 | 4 | 660 s | 69 | 63,705 | 966,927 | 33,021 | 0.9 s |  |
| a05d9a3 | 603 | 6, 3 | 4 | 649 s | 78 | 64,432 | 968,648 | 37,149 | 0.6 s |  |
| a05d9a3 | 604 | 6, 3 | 2 | 608 s | 95 | 63,655 | 884,513 | 27,956 | 0.8 s |  |
| a05d9a3 | 605 | 6, 3 | 20 | 616 s | 28 | 65,699 | 951,192 | 43,321 | 0.9 s | `QueryAvailability` 3 |
| a05d9a3 | 606 | 9, 3 | 8 | 639 s | 47 | 60,415 | 880,589 | 26,630 | 2.0 s | `StalenessNotices` 1 |
| a05d9a3 | 607 | 9, 3 | 4 | 600 s | 65 | 59,745 | 811,184 | 21,854 | 2.6 s |  |
| a05d9a3 | 608 | 7, 3 | 6 | 608 s | 65 | 64,352 | 905,003 | 34,670 | 1.8 s | `Conflicts` 7 |
| a05d9a3 | 609 | 8, 4 | 6 | 600 s | 65 | 65,008 | 909,866 | 37,705 | 1.0 s |  |
| a05d9a3 | 610 | 5, 3 | 12 | 625 s | 36 | 65,664 | 968,534 | 45,478 | 0.4 s |  |
| a05d9a3 | 611 | 9, 5 | 6 | 636 s | 50 | 55,807 | 801,788 | 20,695 | 1.2 s |  |
| b80b151 | 700 | 3 to 12 to 6, 3 | 8 | 671 s | 60 | 53,826 | 827,155 | 25,722 | 1.3 s | `QueryAvailability` 1 |
| b80b151 | 701 | 6, 3 | 8 | 614 s | 69 | 64,241 | 919,096 | 35,477 | 0.9 s | `Expiry` 6 |
| b80b151 | 702 | 6, 3 | 4 | 680 s | 86 | 57,852 | 890,203 | 22,340 | 1.3 s | `QueryAvailability` 1 |
| b80b151 | 703 | 6, 3 | 20 | 639 s | 39 | 64,803 | 969,962 | 40,331 | 0.5 s |  |
| b80b151 | 704 | 9, 3 | 8 | 629 s | 77 | 61,483 | 875,888 | 22,826 | 0.9 s |  |
| b80b151 | 705 | 7, 3 | 6 | 604 s | 74 | 59,882 | 820,031 | 21,340 | 4.6 s | `NamedFailures` 1 |
| b80b151 | 706 | 8, 4 | 6 | 626 s | 77 | 61,104 | 876,550 | 27,408 | 1.3 s |  |
| a5dd4e5 | 800 | 3 to 12 to 6, 3 | 8 | 601 s | 55 | 50,577 | 693,186 | 19,854 | 1.5 s |  |
| a5dd4e5 | 801 | 6, 3 | 8 | 652 s | 61 | 57,464 | 850,146 | 22,162 | 1.1 s |  |
| a5dd4e5 | 802 | 6, 3 | 4 | 609 s | 90 | 59,612 | 827,615 | 24,209 | 3.3 s |  |
| a5dd4e5 | 803 | 6, 3 | 20 | 604 s | 38 | 64,572 | 913,589 | 37,895 | 1.7 s |  |
| a5dd4e5 | 804 | 9, 3 | 8 | 637 s | 75 | 59,518 | 859,646 | 22,726 | 0.8 s | `QueryAvailability` 3 |
| a5dd4e5 | 805 | 7, 3 | 6 | 613 s | 94 | 61,770 | 867,411 | 26,499 | 1.3 s | `QueryAvailability` 1 |
| a5dd4e5 | 806 | 8, 4 | 6 | 626 s | 79 | 60,387 | 860,227 | 23,899 | 0.9 s |  |
| a5dd4e5 | 807 | 6, 3 | 2 | 600 s | 95 | 60,126 | 814,051 | 19,104 | 0.9 s |  |
| a5dd4e5 | 808 | 5, 3 | 12 | 621 s | 57 | 64,030 | 924,653 | 34,767 | 0.8 s |  |
| a5dd4e5 | 809 | 6, 3 | 8 | 638 s | 71 | 60,633 | 878,314 | 23,323 | 1.0 s | `QueryAvailability` 5 |
| d578643 | 1000 | 3 to 12 to 6, 3 | 8 | 623 s | 50 | 37,342 | 522,062 | 11,720 | 0.5 s |  |
| d578643 | 1001 | 6, 3 | 8 | 634 s | 72 | 63,813 | 937,375 | 34,659 | 0.9 s |  |
| d578643 | 1002 | 6, 3 | 4 | 604 s | 90 | 62,676 | 866,520 | 27,739 | 1.2 s |  |
| d578643 | 1003 | 6, 3 | 20 | 620 s | 38 | 64,755 | 939,678 | 39,519 | 1.2 s | `QueryAvailability` 1 |
| d578643 | 1004 | 9, 3 | 8 | 614 s | 68 | 59,032 | 818,560 | 20,199 | 2.1 s |  |
| d578643 | 1005 | 7, 3 | 6 | 664 s | 81 | 61,845 | 935,005 | 26,731 | 1.1 s |  |
| d578643 | 1006 | 8, 4 | 6 | 654 s | 93 | 62,343 | 921,531 | 22,985 | 0.7 s |  |
| d578643 | 1007 | 6, 3 | 2 | 608 s | 110 | 60,589 | 835,972 | 22,593 | 6.1 s |  |
| d578643 | 1008 | 5, 3 | 12 | 624 s | 49 | 62,898 | 897,484 | 26,599 | 2.0 s |  |
| d578643 | 1009 | 6, 3 | 8 | 601 s | 60 | 63,111 | 867,657 | 26,525 | 1.7 s |  |
| d578643 | 1010 | 6, 3 | 4 | 650 s | 103 | 63,355 | 944,098 | 29,772 | 2.1 s |  |
| d578643 | 1011 | 9, 5 | 6 | 601 s | 80 | 60,885 | 828,429 | 21,762 | 2.6 s |  |
| c802da4 | 1100 | 3 to 12 to 6, 3 | 8 | 634 s | 69 | 48,539 | 706,386 | 23,834 | 1.3 s |  |
| c802da4 | 1101 | 6, 3 | 8 | 669 s | 62 | 59,910 | 911,077 | 24,589 | 1.4 s |  |
| c802da4 | 1102 | 6, 3 | 4 | 603 s | 105 | 60,303 | 836,336 | 28,433 | 0.9 s |  |
| c802da4 | 1103 | 6, 3 | 20 | 664 s | 40 | 64,636 | 1,004,774 | 42,093 | 0.6 s | `QueryAvailability` 4 |
| c802da4 | 1104 | 9, 3 | 8 | 631 s | 76 | 58,254 | 839,585 | 24,730 | 2.9 s |  |
| c802da4 | 1105 | 7, 3 | 6 | 666 s | 81 | 56,933 | 862,723 | 24,480 | 2.2 s |  |
| c802da4 | 1106 | 8, 4 | 6 | 636 s | 70 | 48,181 | 688,008 | 15,022 | 2.9 s |  |
| c802da4 | 1107 | 6, 3 | 2 | 733 s | 114 | 59,279 | 981,099 | 23,774 | 1.9 s | `Convergence` 1 |
| c802da4 | 1108 | 5, 3 | 12 | 606 s | 54 | 62,528 | 868,034 | 26,928 | 2.1 s |  |
| c802da4 | 1109 | 6, 3 | 8 | 703 s | 80 | 61,099 | 986,610 | 32,134 | 0.7 s |  |
| c802da4 | 1110 | 6, 3 | 4 | 693 s | 89 | 59,293 | 930,839 | 24,914 | 0.7 s |  |
| c802da4 | 1111 | 9, 5 | 6 | 605 s | 90 | 62,120 | 861,848 | 28,067 | 1.5 s |  |

From b80b151 on, the faults include partial partitions, rolling restarts and layout changes, and each run has a backup and an
expiring table. No run lost a write or returned an answer that differs from its cut. Trial runs on a
shared machine are not listed; two of them led to Q, R, S and V.

The records of seeds 900 to 911 on 4d1ee2c were not kept. Eight runs had no violation, the verdict of 903 was not read, and
908, 909 and 910 violated `QueryAvailability` (AJ to AL). With the fix of AJ alone, 904, 909 and 910 passed, and 908 failed in the same way as
before, which gave the record for AK. Seed 1000 shared its machine with another program that used five cores.

## A run on separate machines

`rumordb-checker attach` ran on commit 08fae24 against 30 virtual machines of 2 cores, in three regions that were 30 ms apart:
630 s at 64,705 rows/s. The 18 random faults were 6 power losses (of a node, a region or all 30), 4 pauses, 5 partitions and 3
one-way partitions. All 14 promises held, and the digests converged in 6.4 s.

## Runs with pooled clients at 60,000 rows a second

Compilers and the test suite ran on the same machine.

| commit | seed | seconds | result |
| --- | --- | --: | --- |
| 45bfe04 | 2100 | 240 | 12 violations of `ReadYourWrites` and 73 of `WriteOrder`, mostly in rolling restarts. Nodes that were up counted as not answering |
| 8a206e5 | 2100 | 240 | those are gone with [the exception after a heal](clients-without-tokens.md#after-a-heal). Findings AP and AQ |
| 8a206e5 | 2201 | 180 | every promise held |

- **AP, fixed (`WriteOrder`, one write seen by 20 reads).** A client wrote at n0 72 ms before that node lost its disk, and again 1.9 s later.
  The second commit did not depend on the first, and had no notice. A recovering node did not ask its own mirrors for the
  client's token ([the fix](clients-without-tokens.md#a-node-that-has-lost-its-disk)).
- **AQ, fixed (`QueryAvailability`, once).** 0.3 s into a partial partition, a pool's join at n1, which reached both sides, failed after 6 s
  because n3 lacked a commit of n4. n4 held the partition too. The record was not kept; [a scenario](clients-without-tokens.md#a-partial-partition) shows the probable cause.

## A write after a failed query

Two runs on separate machines each reported one `UPDATE` or upsert whose cut lacked its pool's write. Both writes had been accepted without a
read, with that notice, and followed a query that had failed with `58R01`. Their reported cut was thus presumably that query's, which the record
lacks, so the checker took it for a new read. It now ignores the cut of a write that has this notice and follows a failed request.

## Twelve runs on machines with 8 cores

Commit 7e36f50 ran seeds 4321 to 4332 for 10 minutes each. The machines were saturated, at 43,000 to 62,000 rows a second. No run lost a write
or had an inexact answer. Six runs held every promise.

| violation | what followed |
| --- | --- |
| `58R01` after 10.3 to 16 s instead of within 10 s, in four runs | Most were transactions of three queries, which the checker times as a whole. By reading, one statement could also exceed the deadline (053d3b6). The runs were not repeated. |
| `ReadYourWrites`, with a notice, in four runs | Two are the fault of the check above. One was an announcement that was relayed too late behind a partial partition (inferred, and fixed). The fourth looks like the first two, which is not confirmed. |

Commit 6551fee then ran seeds 5336 to 5347 for 6 minutes each, at 44,000 to 65,000 rows a second. Ten runs held every promise. The records were not kept.

- **AR, open (seed 5336; `ReadYourWrites` once, and `WriteOrder` 71 times).** A partial partition separated n5 from n0, n1, n2, n4 and n6, while n3
  reached both sides. 77 ms into it, a pool began a basket at n5, which was acknowledged after 314 ms. 1.4 s later, the same client's `UPDATE` at n6 took
  186 ms, and its cut lacked the basket. It had the notices that name n5. The cause is unknown.
- **AS, open (seed 5337; `NamedFailures` twice).** Two transactions of three queries failed with `58R01` after 12.2 and 14.5 s. The record has no time for each statement,
  so it does not show whether one of them exceeded 10 s.
