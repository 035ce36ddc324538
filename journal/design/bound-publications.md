# What a publication is bound to

**Problem.** A publication stored names and the text of its filters, and each gateway interpreted them anew. Independent tests found a dozen ways in which ordinary DDL, a restore or a session's
settings then changed its meaning.

## Tables

The manual promises two things that no single id provides: a renamed table stays published, and a table that takes the name replaces it.

| option | verdict |
| --- | --- |
| Bind to the id, as a view does | Every rotation would send the sales to the archive. |
| Let each rename and `CREATE TABLE` rewrite the publications | DDL would read and write a second table, and two sides of a network partition would conflict on its row. Nodes of the previous release would not do it. |
| Derive redirects from the catalog's renames | Chosen. It is a function of the catalog, needs no migration, and repairs the stored publications too. |

The redirects first formed chains of names, and three patches of the rule for a table that takes a middle name [each left a bug](../bugs/stores/reuse-of-an-intermediate-name.md). No rule on single statements can be right:
"rename `a` to `b`, rename `b` to `c`, create `b`" is both the reuse of a temporary name and the rotation of a renamed table.

| option | verdict |
| --- | --- |
| Follow only the id once the published name is vacated | It is what 465115b8 did, and sends the sales of each rotation of a renamed table to the archive. |
| Update the entry when a rename commits | It gives the same results as the next option for new DDL, has the costs above, and does not help stored publications. |
| Follow the id, and move to a successor if one commit passes the name on | Chosen. Only the names before and after a commit count, so its temporary names mean nothing. |

One table must have all column names of the other, so that a migration which reuses a name for other data publishes nothing. The symmetry covers a reverted swap without a special case.

The first version of that rule updated the names after each entry, and [three bugs](../bugs/stores/successor-chosen-within-a-commit.md) followed. They are now derived once for each commit, from the names before and after it.

One table for each vacated name was not enough either, because the right table depends on which one the publication has listed. So the catalog records each handover of a name from one table to a related one, and an entry
follows them from its listed table. A table that merely had the name is published while it has it, as in 465115b8.

A restore has no history, so a backup carries the redirects and the column ids, and an annotation restores them. Earlier releases ignore that annotation.

## Filters

A hidden view for each filter would have reused the binding of views. But it could not follow a swap, would block `ALTER COLUMN TYPE`, and would add entries that nodes of the previous release list as ordinary views.
So the stored JSON of an entry gained the ids of its columns, the hashes of its functions and its time zone, which those nodes ignore. A call of a SQL function is stored with its schema.

Refusing SQL functions, as `CHECK` does, was the smallest fix, and would have broken working publications. Instead, a filter follows a function that only a superuser can replace. Any other cannot be replaced
while a filter calls it, and if concurrent DDL does so anyway, the hash stops the filter.

A filter of an earlier release is bound by its names at each gateway, as before, but without the schema `rumordb` if an ordinary role has objects in it.
