# An erased text stayed in the dimension cache, and entered new views

## Symptom

Found by reasoning about invariant I10, and then reproduced. After `DELETE` and `VACUUM`, a text of the deleted dimension row stayed in the memory of each
node for as long as queries joined its column. It also entered the interner of every view that was built after the erasure. It reached no answer and no file.

## Cause

A cached column interns its texts, and an interner never removes a value. A query evaluates its expressions once for each interned value, also those that no row has, and
interns the results in its own program. For a view, that program is kept. Views were keyed by the erasures of their cut, but the cached columns were not.

## Fix

An interned column belongs to one set of erasures. It receives only the values of cuts that have them, serves only such cuts, and is discarded once a cut has a further one.
A transaction with an older cut gets a temporary column. A column that is restored from a file belongs to the erasures of its saved label.

Discarding the whole dimension would be simpler, but the daily erasure would then make all nodes fetch all prices at once. Integer columns need no such rule, because
the entry of a deleted key is masked before any expression reads it, and is not saved.

## Cost

The first query after an erasure fetches the text columns of its dimensions again.

## Tests

`erased_text_leaves_the_dimension_cache_and_enters_no_later_view`.
