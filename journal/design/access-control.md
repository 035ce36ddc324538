# Roles and privileges without coordination

## Problem

A till must log in and insert while its node is cut off, so every node needs all roles locally, and two nodes can change one
role at the same time. Nothing here was timed.

## The merge rule

| option | why not, or why |
| --- | --- |
| roles in each node's configuration file | no conflicts, but 300 files to keep equal, and no `GRANT` |
| rows of a replicated table under the ordinary rule, where the later write wins | a provisioning script that repeats its grants on the other side of a partition would undo a revocation, and a fast clock would decide who has access |
| an observed-remove set, where a revocation removes the grants that it has seen | the usual choice for sets, but the concurrent grant survives, which is the unsafe direction |
| a grant lists the revocations that it has seen, and counts only if that is all of them | chosen |

`LOGIN` and `SUPERUSER` are permissions under the same rule. A revocation is stored even if nothing is granted locally. A role's
id is that of its creation, so a second role of the same name inherits nothing: otherwise the password from one side would
unlock the grants from the other.

The order of two passwords is in the entries, not in their commits. When a log is lost, its surviving catalog entries are
committed again with new timestamps, and commit order would then bring an old password back.

Letting neither of two concurrent passwords apply was considered. It would lock out all stores whenever a script ran at two
nodes, so the later one applies and the other is a conflict. A role cannot change its own password, because its holder at a
cut-off node could then override an administrator's reset.

## Where the check is

Plans are cached per node and shared by roles, so the check runs at execution: once for the plan's target, and once for the
tables that the binder has resolved for any query. The second covers subqueries, `COPY`, cursors and `EXPLAIN` without a case
for each. The match over plan kinds has no default arm, and a new system table is for superusers until it is listed.

The first design checked against the statement's catalog. A transaction with DDL keeps its own catalog, so a role with
`TRUNCATE` could have kept its privileges for as long as it left the transaction open. The check uses the node's newest catalog.
Changes of roles are also part of the catalog version that a read verifies against its cut.

## Views

PostgreSQL reads a view's tables as its owner, and needs `security_barrier` to keep a predicate such as `1 / (salary - 500) > 0`
from running on the rows that the view filters. DataFusion's optimizer has no such barrier. So a view gives no access of its
own, as with `security_invoker`.

## What remains

`INSERT` overwrites, because it does not read. Turning a till's insert into `ON CONFLICT DO NOTHING` would protect the old row,
but would drop the new one without a conflict whenever the till had seen the old, and bulk loads have no such operation. The
overwritten row stays in `system.conflicts` instead.
