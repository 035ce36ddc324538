# A row stayed in a local copy after its short time range

## Found by

A reading of the code (by a model).

## Symptom

Under the filter `now() BETWEEN starts_at AND ends_at`, an offer of a few minutes could stay or be missing until the daily reload.

## Cause

A feed compares each condition at two times, and the range was false at both.

## Fix

Each comparison of a `BETWEEN` is a condition of its own. A range below an `OR` or in a function keeps the limit.

## Tests

`test_row_leaves_the_copy_after_a_short_time_range`.
