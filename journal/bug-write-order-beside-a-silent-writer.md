# Open: a write can become visible before one at a silent node

## Found by

An independent, model-run test of histories under faults.

## Symptom

A client without a token writes at a node that is then unreachable together with its mirror, and writes again elsewhere. Other clients see the second write without the
first. The commit and their queries have notices.

## Cause

The second commit cannot learn the id of the first, and must not be refused.

## Fix

None. Three designs were worked through, and none was built:

| design | why it fails |
| --- | --- |
| The commit waits for the silent node | A partition would block writes |
| The commit depends on a later *barrier* commit of its own node, which is written once the silent node has answered | A restart in between loses the barrier, so it becomes void and orders nothing. If the client writes on both sides, each barrier depends on the other side's commits, which is a cycle |
| The commit is not published until the answer | Its dependencies are fixed in the log and at the mirror, which publishes it if the node fails. And all of the client's writes would be hidden on both sides for a whole region cut |

A fix needs dependencies that are resolved after the commit, in the log, at the mirrors and in the frontier. A session token avoids the problem.

## Cost

None.

## Tests

`test_write_is_not_visible_before_an_earlier_one_beyond_a_region_cut`, which is expected to fail.
