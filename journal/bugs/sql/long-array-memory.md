# Long array parameters took a node past its memory limit

## Symptom

Found by a model's reading of the journal, and then shown on a node of 512 MiB. `code = ANY ($1)` with a `bpchar[]` of a million
elements took 856 MiB before it failed with `53200`, and `id > ALL ($1)` 537 MiB before `54001`.

## Cause

No cast named an array of `CHAR` without a length, so each element became a syntax tree. Other operators counted their operations only
after they had built them.

## Fix

A long `bpchar[]` is one literal with a cast, which the binary search of other arrays accepts. Other operators check the length first.

A first attempt took 1.5 GiB, because it padded each element to the largest length of a `CHAR`.

## Cost

None. The search now succeeds, in 204 MiB.

## Tests

`test_long_array_parameter_stays_within_memory_limit`.
