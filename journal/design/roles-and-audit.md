# Role membership, default privileges and the audit log

## The problem

Every person needed grants on every table, dbt's new tables had none, and a wrong password or a `DROP TABLE` left no trace. PostgreSQL 15 defines the statements. What it does not
define is how they merge after a network partition. Nothing here was chosen by a measurement.

## Memberships

A membership is one more `Permission`, so it has the existing rule that a revocation overrides each grant which has not seen it, and the existing conflict rows.

Two sides can each add half of a cycle. The options were:

| option | why not |
| --- | --- |
| ignore the memberships on a cycle | An old membership between two new ones would stop working, and lock out a till that nobody has touched. |
| ignore the latest one | A later, unrelated `REVOKE` would bring it into effect without any `GRANT`. |
| **keep all, and list them** | Chosen. Each edge is what a superuser asked for, and the traversal has a visited set. A restore must bypass the check for cycles. |

## `SET ROLE`

The first design checked the membership again at the start of each statement. That misses a cursor `WITH HOLD`: it remembers the role that opened it, so after `RESET ROLE` and a
revocation it would have kept reading. So an assumed `Principal` holds its login, and every check of a privilege verifies the membership. Plans, partial aggregates and change streams needed no
change, because none of them stores a decision.

## Default privileges

As in PostgreSQL, `CREATE TABLE` turns them into grants. With ordinary grants, `ALTER DEFAULT PRIVILEGES ... REVOKE` followed by `REVOKE ... ON ALL TABLES` would miss a table that a cut-off node creates
meanwhile, and the role would read it for good. So such a grant names its default privilege, and is void if that has a revocation which it has not seen and which has not seen it.

## The audit log

| option | why not |
| --- | --- |
| a replicated table | Each login would be a commit, also those of unauthenticated clients, and a recovering node could not record it. |
| a system table over the nodes' files | One query cannot read 300 nodes' files, and a truncated audit table misleads. |
| **files of JSON lines** | Chosen. Log shippers read them. |

Logins and changes have separate files, so failed logins cannot rotate the DDL away. DDL is synced before its commit, so a crash leaves a record too many, never one too few. A failed write stops nothing,
because `DROP TABLE` must work on a full disk. All literals are removed, so that an erasure need not rewrite the log.

## Row-level security

It stays refused. A policy would have to reach key lookups, partial aggregates and cached plans that roles share, `rumordb.changes`, `system.conflicts`, the row counts of `system.tables`, and the blind
writes by key that a cut-off node accepts without reading the row.
