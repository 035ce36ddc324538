# Session tokens on pooled connections

## Problem

A token makes a connection a client of its own, and nothing undid that. Behind PgBouncer, the next user of the connection set no token, and
so expected to read the writes of its role and address. In 10 of 10 runs its `UPDATE` of a row that another pooled connection had just inserted
reported 0 rows, without a conflict. `rumordb load` caused this by itself, and also left its `idle_in_transaction_session_timeout` behind.

## Decision

A token has a scope, like any setting: `SET` lasts until `DISCARD ALL`, and `SET LOCAL` until the end of the transaction. At the end of the
scope the connection gets its identity back, and forgets the rows that it has returned, which caused false conflicts for the next user.
The cut stays. It costs the next user at most a wait, whereas dropping it would let one connection miss its own writes.

| option for the loader | result |
| --- | --- |
| Send `DISCARD ALL` before it disconnects | Rejected. In transaction mode that can reach another server connection, it drops the prepared statements of others, and a killed loader never sends it. |
| Pass the token in the start-up options | Rejected. PgBouncer 1.18 does not forward them. |
| Set no token | Rejected. The commits of all loader connections would depend on each other. |
| `SET LOCAL` in each transaction | Chosen. It adds no round trip, because it travels with `BEGIN`. |

The token of a commit must be read on the same server connection, so one query string commits and shows it. The first version ended the
scope at the `COMMIT`, so that `SHOW` joined the other writes of the role and address. The scope now also covers such a `SHOW` of the same request. The loader also closes each connection
as soon as it has no more work, because in session mode another of its connections may be waiting for the pool.

`RESET ALL` still keeps the token. The manual of 0.2.0 promises that, and a program that sets its token once for each connection of an asyncpg
pool relies on it. So such a pool needs `SET LOCAL` if only some of its users set a token.
PostgreSQL has the same rule for an identity: `RESET ALL` undoes neither `SET ROLE` nor `SET SESSION AUTHORIZATION`, and `DISCARD ALL` undoes both.

## Read tracking

A connection remembers the rows that it has returned, to list a lost update between two autocommit statements. PostgreSQL lists none. Each further
case has cost another heuristic, and behind a pool the two statements need not share a connection at all. So the tracking stays as it is, and the manual
promises a conflict only within one transaction, or within the stated limits. Three expected failures of scans and three of upserts now test those limits.
