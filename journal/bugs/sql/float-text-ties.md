# The text of a float had other last digits than PostgreSQL's

## Symptom

Found by a model-run comparison of increments with PostgreSQL 15. `50331648::real::text` was `5.033165e+07` instead of `5.0331648e+07`, and
`2248.50567626953125::float8` ended in `313` instead of `312`. Both texts parse to the same value. The 2,500 random increments themselves had no other difference.

## Cause

Rust's shortest text may be exactly halfway between two floats, and rounds a tie of its last digit up. PostgreSQL's is strictly between, and rounds to even.

## Fix

A value with few enough fractional bits for a tie is formatted again by PostgreSQL's rule. 60,000 such values then had PostgreSQL's texts.

## Cost

Those values are formatted twice, and parsed up to three times from 2^24 up.

## Tests

`numbers.slt`.
