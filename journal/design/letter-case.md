# Letters outside ASCII

`upper('Mäkinen')` was `MäKINEN`, as in the locale `C`. The reference server of the tests now has `C.UTF-8`, which sorts the same way.

| option | why not, or why |
| --- | --- |
| DataFusion's `upper` and `lower` | they apply Unicode's full mappings: `ß` becomes `SS`, and a final `Σ` becomes `ς`. PostgreSQL maps one character to one |
| `towupper` of the C library | nodes with different libraries would group the same rows differently |
| Rust's tables, reduced to the simple mappings | chosen. A batch of only ASCII keeps its loop over bytes |

Rust's tables are newer than those of glibc 2.36, so letters that Unicode has added since can differ from that PostgreSQL.

`\w` and `[[:alpha:]]` had the same fault. Two things followed from mending them. The lazy DFA cannot find word boundaries outside ASCII, so such
a text goes through an NFA. And `\w{1,255}` can exceed the size limit of DataFusion's `~`, so a constant pattern that large uses our own matcher.

Replicas evaluate no `CHECK` but numeric ranges, so replay is unaffected. A restore did evaluate them: a row `'ä'` under
`CHECK (code = upper(code))` would have made an old backup unusable. A restore now skips the conditions that are not ranges.
