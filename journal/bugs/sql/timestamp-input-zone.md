# Some timestamps were read in the wrong time zone

## Symptom

Found by two independent, model-run tests of clients. `'epoch'` was local midnight. `'03:30 PM+02:00'` was 03:30 in a POSIX zone.
An untyped argument of `age`, `date` or `OVERLAPS` lost its offset.

## Cause

The parser took `epoch` as a date, and ended `PM` only at a space. The binder gave those arguments the type TIMESTAMP or DATE,
where PostgreSQL prefers TIMESTAMPTZ.

## Fix

`epoch` is in UTC, a plus sign ends the word, and the arguments have PostgreSQL's types.

## Cost

None.

## Tests

`test_timestamptz_epoch_does_not_depend_on_the_time_zone`, `test_offset_directly_after_pm_is_not_a_posix_zone`,
`test_undeclared_argument_of_a_temporal_function_keeps_its_offset`.
