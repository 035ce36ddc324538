# `rumordb load` read the JSON object `{}` as an empty array

**Found by** a reading of the code (by a model).

**Symptom.** The line `{"tags": {}}` stored an empty array in a column of type `text[]` or `int[]`, without an error.

**Cause.** A value that is no JSON array was parsed as text, and `{}` is also an array in PostgreSQL's notation.

**Fix.** An object for an array column fails with `42804`, as it does for `bytea`. The JSON string `"{}"` is still an empty array.

**Cost.** A file whose encoder writes an empty list as `{}` must be converted first.

**Test.** `test_json_object_is_refused_as_an_array`.
