# An invoker view inside another view read with the outer owner's privileges

## Symptom

Found by an independent, model-run test of clients. A role without `SELECT` on a table read it through an ordinary view over a view with
`security_invoker`. PostgreSQL answers `42501`.

## Cause

The expansion of an invoker view kept the reader of the enclosing view.

## Fix

It reads as the session's role.

## Cost

The views of release 0.1.0 are invoker views, so the readers of a newer view over one now need privileges on its tables. The changelog has
the upgrade step.

## Tests

`test_invoker_view_inside_another_view_needs_the_privileges_of_the_reader`.
