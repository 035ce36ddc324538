# A write became visible before one at a silent node

## Found by

An independent, model-run test of histories under faults.

## Symptom

A client without a token wrote at a node that was unreachable together with its mirror, and wrote again elsewhere. Other clients saw the second write without the
first. The commit and their queries had notices. In two recorded histories, every such report had its two writes on different sides of a partition.

## Cause

The second commit cannot learn the id of the first, and must not be refused.

## Fix

Such a commit is *deferred*. It is acknowledged, mirrored and pushed as any other, but its log record names it, so neither its node nor a mirror publishes it.
Once no writer of the client is silent, a holder looks the client up again, and publishes the deferred commits of all sides in one step (`protocol/deferrals.rs`).
That needs no clock, and no order between the sides. A deferred commit is a slow dependency, so other clients' commits take other origins.

| earlier design, not built | why it fails |
| --- | --- |
| The commit waits for the silent node | A partition would block writes |
| The commit depends on a later *barrier* commit | A restart loses the barrier, and barriers on both sides form a cycle |
| The commit depends on the answer of the later lookup | The same cycle. The protocol for chains can publish one, but only within 2,048 dependencies |

Three cases give up the order, because the alternative hides other clients' writes or blocks for ever:

- **DDL.** The catalog shows DDL before it is published, and each write to an altered table depends on it. So DDL publishes its client's deferred commits. [Deferring it failed, and it is now refused](ddl-ends-the-write-order.md).
- **A lost log.** If all nodes answer and none has a commit of the cut, the others are published without it. Its origin is sealed only after that.
- **A sealed origin** whose disk returns.

The writes at a single cut-off node, and a first write behind a partition, still need a token: no reachable node can know of them.

An independent, model-run test of the first version found that deferred commits harmed other clients:

| symptom | fix |
| --- | --- |
| DDL after `SET rumordb.session_token = ''` depended on a deferred commit, and hid all later writes to its table | All DDL waives the order while a node is down |
| 63 deferred clients took all origins of a node, so that other sessions followed them | They share 16 origins. A client can then wait for another's writers too |
| Every expiry and `VACUUM` waited for the deferred commit | They wait only if it writes a table with retention, where it may keep a row alive |

## Cost

- While a client has a silent writer, other clients do not see its new writes, for a whole region cut if need be. Their answers have a notice, and its own
  `wait_until_visible` fails. A client with a token is not affected.
- A deferred write to a table with retention stops [its expiry](deferred-commits-delay-maintenance.md) until the heal.
- A commit also asks all nodes about a dormant writer that is down together with a possible mirror.
- A new kind of log record, which earlier releases do not read. They already refuse the directory, for its manifest. Two messages in peer protocol 4.

## Tests

`test_write_is_not_visible_before_an_earlier_one_beyond_a_region_cut`, `test_writes_on_both_sides_of_a_region_cut_become_visible_in_order`,
`test_ddl_after_a_deferred_write_does_not_hide_the_writes_of_other_clients`. `consistency/test_deferred_writes.py`. The simulator's random runs defer 3 of 101 commits.
