# Increments, skipped writes and defaults that were wrong at their limits

## An increment that cannot read its row

A cut-off node computes the amount of a sum by evaluating it at zero. That had two faults.

- **Rounding.** `(n - 0.125)::numeric(10,2) + 1` rounds away from zero, so its amount is 0.87 at 0 and 0.88 at 1. The planner took the cast for lossless,
  because it compared the target with the type of the column, and not with that of the operand.
- **Range.** `n - 5e18 - 5e18` overflows a `bigint` at zero, although its result fits. Smaller integers were already widened in the query's input,
  but a cast, as in `n::int - 2e9 - 2e9`, narrowed them again.

| option for the rounding | result |
| --- | --- |
| Store each rounding step in the operation, and let the replicas apply them | Not built. It is exact, but needs a new stored action that commutes with nothing, and a further result column for each cast. |
| Treat every cast of a sum as lossy | Rejected. `(n - $1)::int + 1` with an integer is a documented increment, and concurrent ones would conflict. |
| Let the binder infer the operand's type, at each execution | Chosen. A cast that may round makes the sum an assignment, which reads its row or fails. |

An outer cast with the column's scale and at least its range is still removed, because the assignment rounds in the same way.

For the range, each increment has a second expression for unknown rows, in which the column and its casts have wide types. That replaced the widening
of the input. An amount above 64 bits is stored as a decimal. A connected node uses that too: it used to write such a sum as an assignment.

## Skipped writes

A statement that scans, such as `UPDATE ... WHERE id IN (...) AND quantity < 5`, recorded the keys that it may have missed only up to 16,384 keys
or 4 MiB, and silently none above. It also recorded none if a key was computed, if another condition read a table, or if its lookup timed out.
It now records all of them, and fails if it cannot: above 1,000,000 keys, or when the memory does not suffice. A write by key is not affected.
Refusing every scanning write while a node is silent was simpler, but would stop each optimistic lock (`AND version = 7`) whenever one node is down.

## The order of `ALTER TABLE` actions

Pairwise moves of drops missed `SET DEFAULT` before `DROP` and `ADD`, and lost the default. A stable sort by PostgreSQL's passes replaces them.
Sorting all drops first would refuse `ADD b, DROP a` on a table with one column, or with `a` as its retention column. So a drop stays in its position
unless another action names its column. All permutations of seven lists of actions have the results of PostgreSQL 15.
