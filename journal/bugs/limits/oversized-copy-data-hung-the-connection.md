# After two oversized `CopyData` messages, a connection never answered

**Found by:** an independent test of outside formats (by a model).

**Symptom.** The first message of over 64 MiB failed the `COPY`. After the second, the next query never ended.

**Cause.** The second counted as an error of the extended protocol, so the connection skipped all messages until a `Sync`, which libpq's simple protocol never sends.

**Fix.** Outside a `COPY`, a rejected `CopyData` is ignored like any other.

**Test.** `test_connection_is_usable_after_oversized_copy_data` in `limits/test_copy_streams.py`.
