# ALTER VIEW with options fails with the wrong code

**Finder.** An independent, model-run test of the fixes of lists and scans, against PostgreSQL 15.

**How it shows.** `ALTER VIEW v SET (security_invoker = true)` and `RESET (...)` fail with `42809`, `"v" is not a table`, instead of succeeding or failing with `0A000`.

**Cause.** The parser reads the options as the storage parameters of a table.

**Fix.** They are refused with `0A000`. `CREATE OR REPLACE VIEW ... WITH (...)` changes them.

**Cost.** None.

**Test.** `test_alter_view_succeeds_or_is_unsupported` in `catalog/test_alter_table.py`.
