# An updatable result set of JDBC fails with a syntax error

Found by an independent, model-run test of clients and connectors.

**How it shows.** `ResultSet.updateRow` fails with `42601`, "zero-length delimited identifier".

**Cause**, by reading. `build_row_description` (`postgres/src/protocol/results.rs`) sends 0 as the table OID and the column number of each column.
pgjdbc then has no base column name, and quotes an empty one in its `UPDATE`.

**Fix.** Open; none was attempted. A result column that is a plain column of a table needs both values.

**Test.** In `tools/test_drivers.py`: `test_jdbc_updates_a_selected_row`.
