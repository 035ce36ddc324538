# A file with only some columns cannot be loaded

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A CSV file of two columns fails with `53200` for a table of 62 columns: 100,000 lines at `memory_limit_mib = 256`, and 400,000 at 1024. At 256, so does a price list of 3,000 lines
for rows with a text of 40 kB. Three million lines for a table without a key and with three UUID defaults fail with `54000`.

**Cause.** The loader sizes a chunk by the bytes of the file alone (`MAX_UPDATE_CHUNK_WEIGHT`, `upload_pieces`), and retries it at the same size. The node holds whole rows.
`build_updates` in `session/copy_update.rs` also reads all columns of 8,192 stored rows at a time.

**Fix.** None yet.

**Tests.** `test_load_of_some_columns_fills_a_table_with_many_others` and `test_price_list_updates_rows_with_other_large_values` in `test_tool_limits.py`.
