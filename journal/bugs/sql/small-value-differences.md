# Rare expressions had other values than in PostgreSQL

## Symptom

Found by independent, model-run tests of query results and of drivers.

## Cause

| expression | cause |
| --- | --- |
| `ROLLUP (n, n::numeric)`, `ROLLUP (a, +a)` | both keys were bound to the same expression |
| `[[:upper:]]` with the flag `i` | the class did not follow the flag |
| `time '24:00'::interval` | a difference of times was divided into days |
| the array element `\NULL` | an escape did not count as quoting |
| `SELECT current_schema ... WHERE key = 1` | the lookup by key read a column of that name |
| `right(s, -2147483648)` | PostgreSQL's negation overflows, and it returns the whole text |
| `substring(s, $1, $2)` with undeclared types | it took positions, where PostgreSQL takes a pattern. It is refused now |
| `'-0221-09-04'::date` | the sign was skipped as a separator |
| `'{"a"b}'`, the offset `+0275` | malformed input was accepted |
| `date_part('julian', 'infinity')`, the overflow of `to_char` of a large float | the field counted as cyclic; the point was omitted |
| `array_agg(DISTINCT 10 / n) FILTER (WHERE n <> 0)` | the implicit sort key was computed before the filter, and failed |

## Fix

Each follows PostgreSQL.

## Cost

None.

## Tests

`ambiguous_forms.slt`, `boundary_cases.slt`, `test_undeclared_parameter_has_the_type_of_postgresql`.
