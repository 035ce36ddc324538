# A repeated parameter got the type of the wrong use

## Found by

An independent, model-run test of drivers.

## Symptom

`INSERT INTO sales (sold_at, day) VALUES ($1::timestamp, $1::date)` stored midnight if `day` came first in the table. `UPDATE ... SET closed_on = $1::date WHERE sold_at <= $1` missed rows.

## Cause

An undeclared parameter has the type of its first use. The planner visited the uses in the order of its own structures, and not in that of PostgreSQL's analysis.

## Fix

The statement is described once more with a separate parameter for each use, and the uses are sorted by PostgreSQL's order of clauses. A bare value whose type another item
of its list contradicts fails with `42P08`.

If a later use has no type of its own, as in `$1::date, $1 - $1`, only the first use is separated, and the others get the type of the planner's order meanwhile.
If that is invalid too, the statement is refused with `0A000`.

`SELECT price * $1 ... GROUP BY price * $1` failed with `42803`, because the use that infers a type is bound differently from later ones. After that
error, inference starts again with the types that it has found.

## Cost

Up to four more plans when such a statement is prepared.

## Tests

`test_repeated_parameter_has_the_type_of_its_first_use`, `test_cast_in_set_does_not_truncate_the_parameter_in_where`,
`test_undeclared_parameter_has_the_type_of_postgresql`.
