# The gateway rejected a sale that was valid in its till's time zone

## Found by

An independent test of stores (by a model).

## Symptom

A sale at 08:00 in Tokyo passed `CHECK (sold_at::date = sold_on)` at the till, and was rejected with `23514`.

## Cause

The gateway evaluated constraints in UTC.

## Fix

An entry that writes a table with constraints ends with the till's time zone, which a gateway of the previous release ignores. The gateway uses it for constraints and defaults, but not for the filter, because a store is not trusted.

## Cost

A transaction at a store cannot change `TimeZone` between two writes to tables with constraints.

## Tests

`test_gateway_accepts_sale_that_passes_check_in_its_time_zone`, `test_tills_of_one_batch_keep_their_time_zones`.
