# SQLAlchemy, ADBC and DuckDB misread array types

**Found by:** an independent test of connectors (by a model).

**Symptom.** SQLAlchemy could not insert into a reflected `text[]`, `adbc_ingest` could not create a list column, and an exported `uuid[]` was a list of blobs.

**Cause.** Array types had no `typcollation`, the notation `int8 ARRAY` was not matched, and only top-level UUIDs got their logical type.

**Fix.** Each of the three follows the rule for its scalar or bracketed form.

**Cost.** None.

**Tests.** `test_driver_arrays.py`, `test_export_annotates_the_elements_of_a_uuid_array`.
