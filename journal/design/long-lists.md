# Long lists, and memory that stayed after use

## Lists

`(a, b) IN` with 10,000 pairs overflowed a query thread's stack. The binder built a balanced tree of `OR`, but the optimizer's rules
split such a tree and rebuild it as a chain.

| option | verdict |
| --- | --- |
| bind it as `IN (VALUES ...)` | untyped literals would become text, and a subquery is not allowed in every clause |
| compare an encoding of the row with a list of encodings | wrong for NULL fields: `(1, NULL) IN ((2, 3))` is false, not NULL |
| one function call, which no rule takes apart | chosen |

Above 32 entries, constant rows become `row_in_list`, a hash lookup for each pattern of NULLs. Other rows, `ANY` and `ALL` become
`disjunction`. On three nodes of a busy machine, 1,500, 6,000 and 24,000 pairs took 0.14, 0.53 and 1.39 s. `row_in_list` builds its hash
set again for each batch, which matters only for lists far longer than a batch.

The same probe of 22 kinds of list found `ORDER BY` and `GROUP BY` quadratic: 1.5 s for 1,500 sort keys, and 16.6 s for 6,000.

## Arrays of a million elements

An array parameter became one syntax node and one expression for each element: over 1 KiB each, which ended a node of 512 MiB.

| option | verdict |
| --- | --- |
| `IN (SELECT unnest(...))` | a subquery is not allowed in every clause |
| `row_in_list` | would build a set of a million keys for each batch |
| a cache of that set | needs an owner that frees it with the query |
| one list constant, sorted by the binder, and a binary search for each row | chosen: it has no state |

Above 20,000 elements the parameter is one string literal. The binder still applies its ordinary rules to each element, 1,024 at a
time, so the types and comparisons cannot differ from those of a short array. `= ANY` and `unnest` of a million integers now stay within
512 MiB (measured, debug build). Such a list no longer skips segments, and its speed was not measured in a release build.
A `bpchar[]` parameter, and operators other than `= ANY` and `<> ALL`, still expand.

## Memory

- An idle connection kept an output buffer of up to 1 MiB. It now keeps at most what held 8 KiB.
- Each cached plan kept its catalog, so 1,000 cached statements on 1,000 new tables kept 1,000 catalogs. A catalog now counts as a quarter
  of the cache. Dropping every plan of another catalog was rejected: a session with uncommitted DDL would empty the cache at each statement.

## Starting without DNS

Lookups run 16 at a time, and start-up waits 2 s for them. A node that cannot resolve its own name could bind all interfaces, but that
would open a port on networks that the operator did not choose. It binds the address of its previous start instead.
