# Schema changes and constraints without coordination

Nothing here was timed. The expected results of the tests are recorded from PostgreSQL 15.

## A catalog that is older than the cut

A statement is planned on its node's newest catalog, and reads at a cut that other replicas may serve. If the node lags,
the cut can hold a `DROP` that the plan lacks. The first guard ran only after a wait for the session token had timed out,
so it missed another client's DDL in the frontier, and a transaction whose own DDL had frozen its catalog. The history
checker also found the reverse: `42P01` for a table that the client's token had created on the other side of a partition.

| option | why not, or why |
| --- | --- |
| wait until the local replica covers every cut | a lagging node would answer nothing, although other replicas can |
| let each data replica reject a dropped table | free, but the error arrives in the result stream, too late to plan again, and it misses replaced views and added columns |
| ask one replica which DDL commits in the cut concern the statement's names | chosen |

The answer is a small version vector. A local replica that covers the cut gives it without a message. A key lookup asks the
key's own partition while it reads, so the check adds no round trip in sequence and needs no further partition.

## TRUNCATE

Deleting each row would store as many operations as there are rows. `DROP` followed by `CREATE` is constant, but it loses a
concurrent `ADD COLUMN` and revives a table that was concurrently dropped. So a table has generations, and storage sees the
previous one as a dropped table. Only the `TRUNCATE` that ends a generation counts as having seen its rows: otherwise the
next one would erase conflicts that nobody had looked at.

## ADD COLUMN

A default was first refused: it must reach every scan, replay and the export, also on a replica that has the rows but not yet
the `ALTER`.

| option | why not, or why |
| --- | --- |
| `coalesce(column, default)` in queries | a stored NULL would read as the default |
| a hidden column that marks the rows which have a value | an increment of an old row would replay as NULL plus one |
| the column's definition carries its *missing value* | chosen |

Each mutation carries its schema, so a replica that holds any operation on the column knows the value. The export omits values
equal to it, as it omitted NULL. Segments of different schemas are never merged, so no merge fills a column. For scans a segment
gets the constant column in memory, encoded once by the ordinary writer, so the tuned readers have no case for it.

Added columns follow the hidden key, because storage requires the positions of key columns to stay the same.

## Views

A stored plan would tie the catalog to DataFusion's version, so a view is text. Text alone changes its meaning: after
`ADD COLUMN`, `*` grows and an unqualified name can become ambiguous or bind to another table. A projection around the table
would fix that but hide its primary key from `GROUP BY`. The view therefore records the columns of each table, and the
resolver hides and renames the later ones. sqlparser does not print every tree faithfully, so the text is parsed again and
compared before it is stored.

## CHECK

Replicas cannot evaluate SQL, and updates merge by column, so two valid writes can make an invalid row. Refusing every
condition on several columns was the first plan, but `CHECK (first <= last)` is too common. Writing all columns of the
condition makes one commit own them, at the price of a read and of a conflict where the merge would have been harmless.
Increments commute only under a range, which travels with the operation.

## Transaction memory

Buffers reserve from the query pool. A separate pool would idle on a node that only runs queries. Without an exemption, one
large query would fail every sale, so a buffer of up to 128 KiB is free: at most 1.2 GiB at the limit of 10,000 connections.

## A node's own DDL

The history checker found an `INSERT` that went to the generation which the same connection had just truncated. The node's
catalog came from its replicas alone, and those were recovering. A commit's entries now enter that catalog at once. They do not
advance its version, which promises all earlier entries of the origin, and the replicated entries replace them.

## DROP and TRUNCATE on a catalog that lags

Both name the generation that their node's catalog knows, but depended on the cut of a query, which could hold a later `TRUNCATE`.
The `DROP` then ended the wrong generation, and the rows of the current one became `dropped_table` conflicts (violation Y of the
history checker). The regression test showed a worse case that the checker had not run: a second `TRUNCATE` equalled the first
entry and removed nothing, so the client read rows that it had truncated.

| option | why not, or why |
| --- | --- |
| an entry also ends each generation whose `TRUNCATE` its commit has seen | right for `DROP`. But the inserts after a lagging `TRUNCATE` go to a generation that it then ends, so they would be discarded |
| both check their names at their cut, as a query does | chosen. They fail with `58R01` only if the token has unreachable commits |
