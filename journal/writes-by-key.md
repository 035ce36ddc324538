# Key lists, increments and the read before a write

## Problems

Three faults of release 0.1.0, each with a failing test:

- Two concurrent `UPDATE stock SET n = n - v.x FROM (VALUES ...) v` lost one decrement. Only `c + constant` was an increment.
- An isolated node failed `UPDATE ... WHERE id IN (1, 2, 3)` with `58R01`. Only one equality for each key column avoided a scan.
- `ON CONFLICT DO NOTHING` of 3e6 existing rows reported 3e6 inserts: one request with all keys of a partition ran into a timeout of 8 s.

## The amount of an increment

| option | outcome |
| --- | --- |
| Compute the other terms as a second column of the query | Rejected on paper. A subquery or `random()` runs twice, and `10 + round(-0.5)` is 9 where PostgreSQL's `round(10 - 0.5)` is 10. |
| Subtract the old value from PostgreSQL's new value | Chosen. It is exact without concurrency, for every type and any number of terms. |

The second option fails where the old value is NULL or unread, so the query computes `coalesce(c, 0) + ...`.

Whether a term reads the row is a question of name resolution: in `n - (SELECT sum(n) FROM lines)` the inner `n` may belong to either
table. A second resolver over the syntax tree would have had to know views, common tables and lateral scopes. Instead the binder gets
the term with a target table that has only its key columns. If that binds, the term is independent.

## Key lists

The predicate becomes a tree of unions and products over lists of values, so no normal form is expanded during planning. Values that
come from `VALUES`, `unnest` or a subquery are computed by a query without stored tables. The listed keys need only include the
matching ones: the statement's own query then runs over the rows of those keys in memory, and keeps PostgreSQL's semantics and errors.

## Timeouts

Requests of 2,048 keys, each with its own timeout, fix the size. They do not fix a read just after the session's own large commit,
which waits for the replicas to apply it. A longer timeout would delay every write of an isolated node. So a late request probes the
replicas and the nodes with unpublished commits in its cut. It continues while all answer, and fails after 0.35 s otherwise.

Skipping every suspected replica was rejected: a healthy replica is suspected for a round trip whenever it is 100 ms late, which would
make row counts inexact under load. A transaction remembers its own timeout instead.
