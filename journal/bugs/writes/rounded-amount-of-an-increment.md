# An increment that could not read its row rounded or overflowed its amount

## Symptom

Found by a model-run review of the journal. At an isolated node, `price = price - 0.125` turned 1.00 into 0.87. PostgreSQL and a connected node store 0.88.
That node also refused `n = n - 2000000000 - 2000000000` with `22003`, although the result fits an `integer`.

## Cause

Without the row, the amount was computed as the sum with 0, in the column's type. Its tie rounded away from zero, and its terms overflowed.

## Fix

- An amount that ends in exactly half a unit is written as a `TiedIncrement`, and each replica rounds the sum: away from zero, or to even for a float in an integer column.
  Every other amount rounds in the same way beside any value.
- The query of unread rows has `smallint` and `integer` columns one size wider. That of read rows keeps PostgreSQL's overflows.
- An outer cast to the column's own type is left to the assignment.
- For a NULL in a `smallint` or `integer` column, a sum of three or more terms starts from a `bigint` zero. The query has such a sum twice, in a `CASE`.

Both apply also to the assignments that an upsert of a new key holds for a concurrent insert. A first version counted the rounded amount as the session's own
change, and so listed a false lost update after a `SELECT`. The session now replays the increment, as it does one of a float.

## Cost

A new kind of assignment, within log version 4 and protocol version 5. It does not commute, so a late one, or an earlier increment that arrives after it, replays
its key. An increment that has read its row is written as before, and keeps its rounding beside concurrent ones.

## Open

- A cast inside a larger sum, or to another type, still rounds or limits the amount. By reading, a `REAL` can differ in its last bit if the amount is not one constant.
- An amount beyond 64 bits is refused, because a commit holds an integer amount in 64 bits.
- A NULL that was read counts as 0 in the query, so terms whose sum overflows still fail if they have a subquery, which would run twice.

No code was written for the first two. A `TiedIncrement` cannot express the inner cast: it rounds by the sign of the final sum, so `(n - 0.125)::numeric(10,2) + 1` would turn 0 into 0.88, not 0.87.
Both need a new kind of assignment in commits.

## Tests

`test_isolated_node_rounds_the_sum_of_an_increment_and_not_its_amount`, `writes/test_increment_types.py`, `tied_increment_rounds_its_sum` and
`counters_with_tied_increments_match_the_model_and_converge`. Two cases of `test_cut_off_node_computes_a_rare_sum` are expected to fail.
