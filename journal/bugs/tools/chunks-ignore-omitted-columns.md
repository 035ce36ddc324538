# A file with only some columns cannot be loaded

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A CSV file of two columns fails with `53200` for a table of 62 columns: 100,000 lines at `memory_limit_mib = 256`, and 400,000 at 1024. At 256, so does a price list of 3,000 lines
for rows with a text of 40 kB. Three million lines for a table without a key and with three UUID defaults fail with `54000`.

**Cause.** The loader sizes a chunk by the bytes of the file alone (`MAX_UPDATE_CHUNK_WEIGHT`, `upload_pieces`), and retries it at the same size. The node holds whole rows.
`build_updates` in `session/copy_update.rs` also reads all columns of 8,192 stored rows at a time.

**Fix.** The size of a `COPY` counts 8 bytes for each omitted column of each row. After `53200` or `54000`, the connection sends the uncommitted rows again with a quarter of the row count, down to
one row. Each commit raises that limit by an eighth. The node discards the stored texts and byte strings of the columns that the file does not assign, as it reads them.

**Cost.** A load into a wide table has more and smaller commits. A row that is too large by itself stops the load only after the rows before it in its chunk are committed.

**Tests.** `test_load_of_some_columns_fills_a_table_with_many_others` and `test_price_list_updates_rows_with_other_large_values` in `tools/test_load.py`.
`test_load_with_large_defaults_stores_each_row_once` and `test_load_divides_a_chunk_whose_defaults_exceed_the_commit_limit` in `tools/test_load.py`.
