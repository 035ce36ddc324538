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

Requests of 2,048 keys, each with its own timeout, fix the size, but a replica then decodes a page for nearly every key. Doubling the
requests while they return within 0.5 s took the test with 3e6 UUIDs from 136 s to 73 s (one run each on a busy machine, with other changes
in between). Separate requests do not fix a read just after the session's own large commit,
which waits for the replicas to apply it. A longer timeout would delay every write of an isolated node. So a late request probes the
replicas and the nodes with unpublished commits in its cut. It continues while all answer, and fails after 0.35 s otherwise.

Skipping every suspected replica was rejected: a healthy replica is suspected for a round trip whenever it is 100 ms late, which would
make row counts inexact under load. A transaction remembers its own timeout instead.

## The first transaction after an isolation

Seconds for 29 updates by key and their commit, just after `cluster partition` isolated one of six nodes (busy machine):

| design | no token | a token, also of an unreachable commit |
| --- | --: | --: |
| one timeout of the read for each transaction | 0.62 + 1.01 | 0.36 + 1.00 |
| also search for a mirror once the read is 150 ms late, for 700 ms instead of 750 | 0.37 + 0.50 | 0.39 + 0.47 |

A client's first commit at the node takes 0.37 + 0.58, because it also waits for its announcement. The 0.25 s that the first row spends
before its read went away with the lookup of a client's writes at all nodes. Shortening the search to 0.3 s would have met the limit too,
but a probe's reply waits for an fsync, and a connected node would then acknowledge alone whenever its peers' disks are slow. A session with
a token no longer waits for its catalog to cover the token: the token carries the DDL.
