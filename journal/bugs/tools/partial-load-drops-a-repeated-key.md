# A load of some columns dropped a repeated key without a conflict

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** A file lacked the column `created_at`, and had one key with two names, 6 MiB apart. The load reported success, kept one name and listed no conflict.
Within a chunk that is an error, and with all columns a `duplicate_key`.

**Cause.** `update_from_batches` compares only the keys of one `COPY`. A later chunk reads the row of an earlier one, so its update has seen that row.

**Fix.** The loader compares hashes of all keys and rows before it stores any (`duplicate_keys.rs`), and fails with `21000`.

**Cost.** Files with some columns are read three times. The check takes 16 bytes for each row: in memory up to 256 MiB, and then in temporary files.

**Limit.** Files with different sets of columns were not compared with each other until [a later fix](load-of-files-with-different-columns.md).

**Tests.** `test_load_lists_or_refuses_a_key_that_two_chunks_hold`.
