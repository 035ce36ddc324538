# An imported range check refused every increment

**Found by:** an independent test of connectors (by a model).

**Symptom.** After an import, `SET balance = balance - 1` failed with `0A000`.

**Cause.** pg_dump writes `balance >= (0)::numeric`, and `match_range` accepted only a bare constant.

**Fix.** It evaluates casts of a constant to exact numbers.

**Cost.** None.

**Tests.** `test_imported_range_check_allows_increments`.
