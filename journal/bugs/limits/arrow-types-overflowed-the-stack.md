# One row of an Arrow stream aborted the node

**Found by:** an independent test of outside formats (by a model). The generator of layouts added `Float16`.

**Symptom.** `COPY ... (FORMAT arrow)` of a Polars list column, a `FixedSizeBinary`, a run-end-encoded text, a `Float16` or a `UInt64` of 2^63 overflowed the stack. A client that retried stopped every node.

**Cause.** The casts took an unknown Arrow type for text, and formatted it by casting it to text. The message of an overflow formatted the value with the cast that had just failed.

**Fix.** `convert_to_plain_layout` converts each such layout with Arrow first, so its rows are stored. The message formats an integer with Arrow.

**Wrong guess.** I took the report's list of types as complete. `Float16` has a column type, so it looked handled.

**Tests.** `limits/test_copy_streams.py`, and `test_each_arrow_layout_has_the_result_of_the_plain_one` in `limits/test_hostile_inputs.py`.
