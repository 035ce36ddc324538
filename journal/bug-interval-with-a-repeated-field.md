# An interval with a decimal comma gets another value

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `'00:01:30,500'::interval` is `00:09:50`, and `rumordb load --decimal-separator comma` stores that. PostgreSQL 15 refuses it, as it does `1 day 1 day` and `01:00:00 5`.

**Cause.** `parse_terms` in `sql/src/text/interval.rs` adds up all terms, and does not refuse a field that an earlier term has set. A comma separates terms, and a last number is seconds.

**Fix.** None yet.

**Tests.** `test_load_reads_or_refuses_the_fraction_of_an_interval` and `test_interval_with_a_repeated_field_is_refused` in `test_tool_limits.py`.
