# Snapshots and exports of quotients

**Found by:** an independent test of connectors (by a model).

**Symptoms.** A dbt snapshot with the strategy `check` adds a version at each run if a computed column has over 24 decimal places. `rumordb export` fails with `22003` for a quotient with over 16.

**Cause.** A computed `NUMERIC` has up to 32 digits before the point and 44 after it, and a column has 38 in all. `CREATE TABLE AS` rounds to `NUMERIC(38,24)`, so dbt compares a rounded value with an unrounded one.
The export uses the type of a plain `numeric` column, and does not round.

**Open.** The fix is a [wider column type](../sql/last-digits-of-numerics.md). These smaller changes were considered and not built, because each breaks a documented use:

| change | effect |
| --- | --- |
| `CREATE TABLE AS` fails instead of rounding | each dbt model with such a column fails |
| results are rounded to 24 places, or comparisons with a `NUMERIC(38,24)` round | queries that have PostgreSQL's answer get another |
| the export writes `DECIMAL(38,24)` | quotients from 1e14 up start to fail, and the schema of existing exports changes |
| the export writes `DECIMAL(76,44)` | the schema changes to one that exceeds the 38 digits of many readers |

**The attempt.** A build gave such columns the type `NUMERIC(38,28)`. The snapshot test passed, and `CREATE TABLE AS` failed with `22003` for a quotient of 3e10, which it stores now. Two more factors such as 0.95 would exceed 28 places again.
No other scale can work: the existing range needs 14 digits before the point, and the test's value 25 after it, which is 39. A scale that depends on the first rows would fail a later run of the snapshot.

**Tests.** The expected failures `test_dbt_snapshot_of_unchanged_rows_adds_no_version` and `test_ratio_below_one_is_exported`.
