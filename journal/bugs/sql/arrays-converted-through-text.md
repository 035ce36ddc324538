# Assigned arrays were converted through their text

**Found by:** an independent test of clients (by a model).

**Symptom.** `SET days = EXCLUDED.times` stored the dates in UTC. `INSERT ... SELECT`, `MERGE` and an Arrow `COPY` stored the `real` 0.1 as the `double precision` 0.1. `ARRAY[float_column, 2.5]` stored 3 in an `int[]`.

**Cause.** The first paths parsed the stored text as the target type. The last one added an explicit cast, which applies to each element of a constructor before they have a common type.

**Fix.** An array of another type takes the path of `UPDATE`, in which the binder casts each element. The elements of an assigned constructor first get their common type, if that is a float or a time. Arrays of numbers and of times also have a common type now, so `bigint_array || smallint_array` works.

A vertical tab in an element is quoted, because PostgreSQL skips it. The parser still keeps an unquoted one: skipping it would change stored arrays.

**Failed attempt.** The constructor was first bound as an array of the common type. An independent test (by a model) showed that no array can have the type of a quotient or a document, so
`ARRAY[price / 2, price / 4]` and stored defaults failed, and negative numbers left the fast path of long arrays.

**Cost.** Such an upsert runs a query.

**Tests.** `test_array_conversions.py`, `test_time_arrays.py`, `test_array_constructor_assignments.py`, `test_upgraded_array_defaults.py`, and the generator `test_assigned_arrays_convert_as_in_postgresql`.
