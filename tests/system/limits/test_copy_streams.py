"""No COPY stream ends a node or a connection."""

import struct

import pyarrow as pa
import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from support.connections import capture_error
from support.loading import copy_arrow_table
from support.resources import OUT_OF_MEMORY, assert_memory_is_within_limit


def check_copy_of_one_value(cluster, column_type, array, expected):
    """Copy `array` as a role without grants. The row must be stored as `expected`, or refused with an SQLSTATE."""
    cluster.run_statements(f"CREATE ROLE analyst LOGIN PASSWORD '{ROLE_PASSWORD}'")
    other_connection, connection = cluster.connect(), cluster.connect(role="analyst")
    connection.execute(f"CREATE TEMPORARY TABLE baskets (value {column_type})")
    error = copy_arrow_table(connection, "baskets", pa.table({"value": array}))
    log_text = "".join(path.read_text() for path in (cluster.directory / "logs").iterdir())
    assert "stack overflow" not in log_text, f"the node has aborted: {log_text[-120:]}"
    assert error is None or error.sqlstate, f"the connection is lost: {error}"
    assert fetch_value(other_connection, "SELECT 1") == 1
    assert fetch_rows(connection, "SELECT value FROM baskets") == ([] if error else [(expected,)])


def test_arrow_large_list_does_not_abort_the_node(start_cluster):
    """Polars writes every list column as a LargeList."""
    check_copy_of_one_value(
        start_cluster(1), "bigint[]", pa.array([[1, 2]], pa.large_list(pa.int64())), [1, 2]
    )


def test_arrow_large_list_does_not_abort_the_node_control(start_cluster):
    check_copy_of_one_value(
        start_cluster(1), "bigint[]", pa.array([[1, 2]], pa.list_(pa.int64())), [1, 2]
    )


def test_arrow_uint64_above_bigint_does_not_abort_the_node(start_cluster):
    check_copy_of_one_value(start_cluster(1), "bigint", pa.array([2**63], pa.uint64()), 2**63)


def test_arrow_uint64_above_bigint_does_not_abort_the_node_control(start_cluster):
    check_copy_of_one_value(
        start_cluster(1), "bigint", pa.array([2**63 - 1], pa.uint64()), 2**63 - 1
    )


NOTE_ROW_COUNT, NOTE = 300_000, "n" * 4000


def check_memory_of_copy(cluster, notes, max_batch_row_count=None, column_type="text"):
    """Copy `notes`. The node must stay within its limit, and store all rows or refuse them with an SQLSTATE."""
    cluster.run_statements(f"CREATE TABLE notes (id bigint PRIMARY KEY, note {column_type})")
    table = pa.table({"id": pa.array(range(NOTE_ROW_COUNT), pa.int64()), "note": notes})
    error = copy_arrow_table(cluster.connect(), "notes", table, max_batch_row_count)
    assert cluster.peak_memory_mib <= cluster.memory_mib
    assert error is None or error.sqlstate, f"the connection is lost: {error}"
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM notes") == (
        0 if error else NOTE_ROW_COUNT
    )


def test_arrow_string_views_stay_within_the_memory_limit(start_cluster):
    """All views refer to one buffer, as in the result of a join in Polars. The stream has 7 MB."""
    view = struct.pack("<i4sii", len(NOTE), NOTE[:4].encode(), 0, 0)
    buffers = [None, pa.py_buffer(view * NOTE_ROW_COUNT), pa.py_buffer(NOTE.encode())]
    check_memory_of_copy(
        start_cluster(1), pa.Array.from_buffers(pa.string_view(), NOTE_ROW_COUNT, buffers)
    )


def test_arrow_string_views_stay_within_the_memory_limit_control(start_cluster):
    check_memory_of_copy(
        start_cluster(1),
        pa.chunked_array([pa.array([NOTE] * 1000)] * (NOTE_ROW_COUNT // 1000)),
        1000,
    )


def check_query_after_oversized_copy_data(cluster, message_count):
    """Send `message_count` CopyData messages of 66 MiB through libpq. The connection must answer the next query."""
    cluster.run_statements("CREATE TABLE notes (note text)")
    connection = cluster.connect(sslmode="disable").pgconn
    connection.nonblocking = 0
    connection.exec_(b"COPY notes FROM STDIN")
    for _ in range(message_count):
        connection.put_copy_data(b"n\n" * (33 << 20))
    connection.put_copy_end()
    while connection.get_result():
        pass
    connection.send_query(b"SELECT 1")
    values = []

    def read_results():
        connection.consume_input()
        while not connection.is_busy():
            if not (result := connection.get_result()):
                return True
            values.extend(result.get_value(row, 0) for row in range(result.ntuples))

    wait_until(read_results, 10, "SELECT 1 has ended")
    assert values == [b"1"]


def test_connection_is_usable_after_oversized_copy_data(start_cluster):
    check_query_after_oversized_copy_data(start_cluster(1), message_count=2)


def test_connection_is_usable_after_oversized_copy_data_control(start_cluster):
    check_query_after_oversized_copy_data(start_cluster(1), message_count=1)


@pytest.mark.parametrize("source", ["arrow", "cast"])
def test_json_that_grows_when_it_is_parsed_stays_within_the_memory_limit(start_cluster, source):
    """A document of 600 bytes becomes one of 100 KB."""
    cluster, document = start_cluster(1, memory_mib=256), f"[{','.join(['1e999'] * 100)}]"
    connection = cluster.connect()
    connection.execute("CREATE TABLE documents (body jsonb); CREATE TABLE texts (body text)")
    table = pa.table({"body": [document] * 8000})
    error = copy_arrow_table(connection, "documents" if source == "arrow" else "texts", table)
    if source == "cast":
        error = capture_error(connection, "SELECT body::jsonb FROM (TABLE texts LIMIT 8000) copied")
    assert_memory_is_within_limit(cluster)
    assert error.sqlstate == OUT_OF_MEMORY
