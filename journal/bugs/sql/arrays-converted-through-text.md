# Assigned arrays were converted through their text

**Found by:** an independent test of clients (by a model).

**Symptom.** `SET days = EXCLUDED.times` stored the dates in UTC. `INSERT ... SELECT`, `MERGE` and an Arrow `COPY` stored the `real` 0.1 as the `double precision` 0.1. `ARRAY[float_column, 2.5]` stored 3 in an `int[]`.

**Cause.** The first paths parsed the stored text as the target type. The last one added an explicit cast, which applies to each element of a constructor before they have a common type.

**Fix.** An array of another type takes the path of `UPDATE`, in which the binder casts each element. A constructor with computed elements is bound first. Arrays of numbers and of times also have a common type now, so `bigint_array || smallint_array` works.

A vertical tab in an element is quoted, because PostgreSQL skips it. The parser still keeps an unquoted one: skipping it would change stored arrays.

**Cost.** Such an upsert runs a query. A constructor of `numeric` columns with different scales fails with `0A000` for a `text[]` column.

**Tests.** `test_array_conversions.py`, `test_time_arrays.py`, and the generator `test_assigned_arrays_convert_as_in_postgresql`.
