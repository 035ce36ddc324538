"""What a session token covers."""

import time

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_observer, connect_session, run_until_visible
from support.datasets import CREATE_KEYLESS_SALES
from support.network_faults import connect_across_partition
from support.node_states import wait_until_node_reports_down_nodes
from support.renames import CREATE_STAGING

MODES = ["query_string", "pipeline", pytest.param("separate", id="control_separate_requests")]


def send_statements(connection, statements, mode):
    """Run `statements` and return the first row of the last one, if it has rows."""
    if mode == "query_string":
        cursor = connection.execute("; ".join(statements))
        while cursor.nextset():
            pass
    elif mode == "pipeline":
        with connection.pipeline():
            cursor = [connection.execute(statement) for statement in statements][-1]
    else:
        cursor = [connection.execute(statement) for statement in statements][-1]
    return cursor.fetchone() if cursor.description else None


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=6, memory_mib=256, thread_count=1)


@pytest.mark.parametrize("mode", MODES)
def test_wait_until_visible_covers_a_write_of_the_same_request(start_cluster, mode):
    """After CALL rumordb.wait_until_visible() has returned, every node's queries include the client's writes."""
    cluster = start_cluster()
    cluster.create_roles("reader")
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    writer, reader = cluster.connect(0), cluster.connect(1, role="reader")
    missing_ids = []
    for row_id in range(10):
        try:
            send_statements(
                writer,
                [f"INSERT INTO sales VALUES ({row_id})", "CALL rumordb.wait_until_visible()"],
                mode,
            )
        except psycopg.errors.ActiveSqlTransaction:
            return
        if not fetch_rows(reader, f"SELECT id FROM sales WHERE id = {row_id}"):
            missing_ids.append(row_id)
    assert missing_ids == []


@pytest.mark.parametrize("mode", MODES)
def test_session_token_covers_a_write_of_the_same_request(start_cluster, mode):
    """A query with the token that the writer returned after its INSERT reflects that INSERT."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    writer, reader = cluster.connect(0), cluster.connect(1)
    missing_ids = []
    for row_id in range(10):
        try:
            (token,) = send_statements(
                writer, [f"INSERT INTO sales VALUES ({row_id})", "SHOW rumordb.session_token"], mode
            )
        except psycopg.errors.ActiveSqlTransaction:
            return
        reader.execute(f"SET rumordb.session_token = '{token}'")
        if not fetch_rows(reader, f"SELECT id FROM sales WHERE id = {row_id}"):
            missing_ids.append(row_id)
    assert missing_ids == []


@pytest.mark.parametrize(
    "query", ["SELECT count(*) FROM pg_type", "SELECT 1"], ids=["pg_type", "control"]
)
def test_session_keeps_reading_after_a_catalog_query_and_showing_its_token(cluster, query):
    """n1 and n4 are up and store every partition. n1 has missed a write to another table."""
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY); CREATE TABLE sales (id int)",
        "INSERT INTO stock SELECT generate_series(1, 20)",
    )
    time.sleep(2)
    cluster.kill_nodes(1)
    wait_until_node_reports_down_nodes(cluster, 4, 1)
    writer = connect_observer(cluster, 0)
    writer.execute("INSERT INTO sales SELECT generate_series(1, 20)")
    writer.execute("CALL rumordb.wait_until_visible()")
    time.sleep(2)
    cluster.partition_nodes(1, 4)
    cluster.start_nodes(check=False)
    reader = connect_observer(cluster, 4)
    node_query = "SELECT node, state FROM system.nodes WHERE state <> 'down' ORDER BY node"
    wait_until(lambda: fetch_rows(reader, node_query) == [("n1", "up"), ("n4", "up")])
    assert fetch_value(reader, "SELECT count(*) FROM stock") == 20
    reader.execute(query)
    reader.execute("SHOW rumordb.session_token")
    assert fetch_value(reader, "SELECT count(*) FROM stock") == 20


@pytest.mark.parametrize(
    "query",
    [
        pytest.param("SELECT count(*) FROM pg_tables WHERE tablename = 'sales'", id="pg_tables"),
        pytest.param("SELECT count(*) FROM system.tables WHERE table_name = 'sales'", id="tables"),
        pytest.param(
            "SELECT count(*) FROM system.columns WHERE table_name = 'sales'", id="control"
        ),
    ],
)
def test_token_covers_a_table_that_its_session_has_listed(start_cluster, query):
    cluster, writer, cut_off_reader = connect_across_partition(start_cluster, CREATE_STAGING)
    run_until_visible(writer, CREATE_KEYLESS_SALES)
    reader = connect_session(cluster, 1)
    assert fetch_value(reader, query) == 1
    token = fetch_value(reader, "SHOW rumordb.session_token")
    cut_off_reader.execute(f"SET rumordb.session_token = '{token}'")
    try:
        assert fetch_value(cut_off_reader, query) == 1
    except psycopg.Error as error:
        assert error.sqlstate == "58R01"
