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

## Fix

Each follows PostgreSQL.

## Cost

None.

## Tests

`ambiguous_forms.slt`.
