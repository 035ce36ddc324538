# A load silently changed or dropped four kinds of value

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** With `--decimal-separator comma`, `1.5E7` became 150,000,000. The values of the JSON key `""` were dropped. Parquet bytes of a fixed length became hexadecimal digits in a text column. A JSON array became the bytes of its text in a `BYTEA` column.

**Cause.** Any three characters counted as a group of digits. Only Parquet checked for an empty name. `find_column_type` returns `Text` for a type that it does not know, which passed as an equal type. Any JSON text was passed to the parser.

**Fix.** Each is an error before the first row is stored.

**Cost.** None.

**Tests.** `test_exponent_is_no_group_of_digits`, `test_load_refuses_an_empty_json_key`, `test_fixed_length_bytes_are_not_loaded_as_hex_digits`, `test_json_array_is_no_byte_string`.
