# An ISO 8601 interval cannot repeat a unit

**Finder.** An independent, model-run test of the fixes of lateral joins, lists, intervals and `ALTER TABLE`, against PostgreSQL 15.

**How it shows.** `'P1D1D'::interval` fails with `22007`. PostgreSQL returns 2 days. A regression of 6858cb71.

**Cause.** From reading: `parse_terms` in `interval.rs` also checks the units of the text from `spell_iso_fields`.

**Fix.** The check skips the ISO form. No cost.

**Test.** `test_iso_interval_adds_the_amounts_of_a_unit` in `sql/test_types.py`.
