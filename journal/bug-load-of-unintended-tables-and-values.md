# Three ways in which a load stored unintended values

**Found by** an independent, model-run test of the operator's tools.

| symptom | cause | fix |
| --- | --- | --- |
| With `search_path=staging` and no such table there, `--table prices` overwrote `public.prices`. | `fetch_table` always fell back to the names in `public`. | With a `search_path`, only a name with a schema does. |
| A file with some columns had one key in two chunks. One row was lost without a conflict. | The node checks one `COPY`, and the later chunk has read the earlier one's row. | The loader compares hashes of all keys and rows before it stores any (`duplicate_keys.rs`). |
| `--ignore-column price` stored the field `Price` in the column `price`. | Ignored names were compared exactly, and columns ignoring case. | A name that no field has exactly is compared as a column is. |

**Cost.** Files with some columns are read three times. The check takes 16 bytes for each row: in memory up to 256 MiB, and then in temporary files.

**Limit.** Files with different sets of columns are not compared with each other.

**Tests.** `test_load_does_not_write_a_table_outside_its_search_path`, `test_load_lists_or_refuses_a_key_that_two_chunks_hold`, `test_load_does_not_store_an_ignored_column`.
