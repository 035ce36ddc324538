# An interval with a decimal comma got extra seconds

**Found by** an independent, model-run test of the operator's tools.

**How it shows.** `'00:01:30,500'::interval` was 00:09:50, and `rumordb load` stored that. PostgreSQL fails with `22007`.

**Cause.** A comma separates terms, and `parse_terms` added all of them, also two of one unit.

**Fix.** A second amount of one unit is a syntax error. A first version also refused `P1D1D`, which PostgreSQL adds up; an independent, model-run test of the fix reported that.

**Cost.** None.

**Tests.** `test_interval_with_a_repeated_unit_is_refused` and `test_load_reads_or_refuses_the_fraction_of_an_interval`.
