"""Reads and writes during full and partial network partitions."""

import time

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import (
    connect_observer,
    connect_with_notices,
    connect_with_token,
    fetch_rows_or_sqlstate,
    poll_until,
)
from support.datasets import CREATE_STOCK
from support.network_faults import (
    block_links,
    fail_node_after_heal,
    needs_nftables,
    start_with_unreachable_writer,
)
from support.node_states import wait_until_node_reports_down_nodes


def measure_failure_seconds(connection, query):
    """Return the time after which `query` fails with 58R01, or with the statement_timeout of 13 s."""
    connection.execute("SET statement_timeout = '13s'")
    start_time = time.monotonic()
    with pytest.raises(psycopg.Error) as failure:
        connection.execute(query)
    assert failure.value.sqlstate in ("58R01", "57014")
    return time.monotonic() - start_time


@pytest.mark.load_sensitive
@needs_nftables
@pytest.mark.parametrize("protocols", ["tcp", "tcp, udp"], ids=["tcp_only", "control"])
def test_key_lookup_fails_within_10_seconds_while_a_firewall_drops_the_connections_to_its_replicas(
    start_cluster, protocols
):
    """n0, n1 and n2 store the key 1, and n3 has no connection to them."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(CREATE_STOCK, "INSERT INTO stock VALUES (1, 10)")
    with block_links(cluster, [0, 1, 2], [3, 4, 5], protocols):
        assert measure_failure_seconds(cluster.connect(3), "SELECT * FROM stock WHERE id = 1") < 10


@pytest.mark.load_sensitive
@pytest.mark.parametrize("table", ["system.conflicts", "stock"], ids=["conflicts", "control"])
def test_query_of_conflicts_fails_within_10_seconds(start_cluster, table):
    """The session's token has a commit of the unreachable node n5."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(CREATE_STOCK)
    cluster.partition_nodes(5)
    writer, reader = cluster.connect(5), cluster.connect(1)
    writer.execute("INSERT INTO stock VALUES (1, 10)")
    reader.execute(
        f"SET rumordb.session_token = '{fetch_value(writer, 'SHOW rumordb.session_token')}'"
    )
    assert measure_failure_seconds(reader, f"SELECT count(*) FROM {table}") < 10


@pytest.mark.parametrize("has_missed_write", [True, False], ids=["missed_write", "control"])
def test_new_session_reads_in_a_region_whose_node_died_before_the_region_cut(
    start_cluster, has_missed_write
):
    """n1 and n4 are up and store every partition, and the session depends on no write. n1 has missed a write to another table."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        CREATE_STOCK, "INSERT INTO stock VALUES (1, 10)", "CREATE TABLE sales (id int PRIMARY KEY)"
    )
    cluster.kill_nodes(1)
    if has_missed_write:
        cluster.run_statements("INSERT INTO sales VALUES (1)")
    time.sleep(2)
    cluster.partition_nodes(1, 4)
    cluster.start_nodes(check=False)
    connection, _ = connect_with_notices(cluster, 4, has_token=True)
    expected_states = [("n1", "up"), ("n4", "up")]
    wait_until(
        lambda: (
            sorted(
                fetch_rows(connection, "SELECT node, state FROM system.nodes WHERE state <> 'down'")
            )
            == expected_states
        )
    )
    assert fetch_rows(connection, "SELECT * FROM stock") == [(1, 10)]


@needs_nftables
@pytest.mark.parametrize(
    "blocked_indexes", [[1, 2], [1, 2, 3, 4, 5]], ids=["partial_partition", "control"]
)
def test_wait_until_visible_ends_at_a_node_that_reaches_all_others(start_cluster, blocked_indexes):
    """The call at n5 returns or fails within 30 s while n0 does not reach n1 and n2."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(CREATE_STOCK)
    with block_links(cluster, [0], blocked_indexes):
        cluster.connect(1).execute("INSERT INTO stock VALUES (1, 10)")
        connection = cluster.connect(5)
        connection.execute("INSERT INTO stock VALUES (2, 10)")
        connection.execute("SET statement_timeout = '30s'")
        try:
            connection.execute("CALL rumordb.wait_until_visible()")
        except psycopg.Error as error:
            assert error.sqlstate == "58R01"


@pytest.mark.load_sensitive
@needs_nftables
@pytest.mark.parametrize("other_index", [1, 0], ids=["pool", "control"])
def test_first_insert_after_an_isolation_takes_under_one_second(start_cluster, other_index):
    """The first insert takes under 1 s, with a margin of 0.25 s. The client has no token, and has a second connection to node `other_index`."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(CREATE_STOCK)
    cluster.create_roles("pool")
    connections = [cluster.connect(index, "pool") for index in (0, other_index)]
    for key, connection in enumerate(connections):
        connection.execute(f"INSERT INTO stock VALUES ({key}, 10)")
    with block_links(cluster, [0], [1, 2, 3, 4, 5]):
        start_time = time.monotonic()
        connections[0].execute("INSERT INTO stock VALUES (2, 10)")
        assert time.monotonic() - start_time < 1.25


@needs_nftables
@pytest.mark.parametrize("has_erasure", [True, False], ids=["vacuum", "control"])
def test_node_that_missed_a_vacuum_answers_queries_behind_a_partial_partition(
    start_cluster, has_erasure
):
    """n1 reaches only n4. The two are up and store every partition, and the new session depends on no write."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        CREATE_STOCK, "INSERT INTO stock SELECT i, i FROM generate_series(1, 100) i"
    )
    with block_links(cluster, [1], [0, 2, 3, 5]):
        cluster.kill_nodes(1)
        connection = cluster.connect(0)
        wait_until(
            lambda: (
                fetch_value(connection, "SELECT state FROM system.nodes WHERE node = 'n1'")
                == "down"
            )
        )
        connection.execute("DELETE FROM stock WHERE id % 2 = 0")
        connection.execute("VACUUM" if has_erasure else "CALL rumordb.wait_until_visible()")
        cluster.start_nodes(check=False)
        time.sleep(10)  # Exceeds the failure detection timeout.
        assert fetch_value(
            connect_with_notices(cluster, 1, has_token=True)[0], "SELECT count(*) FROM stock"
        ) in (50, 100)


@pytest.mark.xfail(reason="a known issue")
def test_write_is_visible_while_an_earlier_node_of_its_client_is_cut_off(start_cluster):
    """The client has no write behind the partition."""
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 3)
    connection.execute("INSERT INTO orders VALUES (2)")
    observer, query = connect_with_token(cluster, 1), "SELECT count(*) FROM orders"
    assert poll_until(lambda: fetch_rows(observer, query), [(2,)], 10) == [(2,)]


@pytest.mark.xfail(reason="a known issue")
def test_client_reads_while_its_node_and_an_unrelated_one_are_cut_off(start_cluster):
    """n3, the mirror of n0, is reachable."""
    _, connection = start_with_unreachable_writer(start_cluster, 0, 5)
    assert fetch_rows_or_sqlstate(connection, "TABLE orders") == [(1,)]


@pytest.mark.xfail(reason="a known issue")
def test_last_write_of_a_second_failed_node_is_visible_beside_an_unreachable_backlog(start_cluster):
    cluster = start_cluster(node_count=6)
    fail_node_after_heal(cluster, "kill", is_interrupted=True)
    connect_with_token(cluster, 1).execute("INSERT INTO orders VALUES (1, 'new')")
    cluster.kill_nodes(1)
    observer, query = connect_with_token(cluster, 0), "SELECT id FROM orders"
    assert poll_until(lambda: fetch_rows_or_sqlstate(observer, query), [(1,)], 20) == [(1,)]


@pytest.mark.xfail_cases("update", reason="a known issue")
@pytest.mark.parametrize(
    ("writer_index", "kind"),
    [(4, "insert"), (0, "update"), (0, "insert")],
    ids=["same_node", "update", "control"],
)
def test_session_reads_own_write_in_a_region_whose_node_has_missed_another(
    start_cluster, writer_index, kind
):
    """n1 and n4 are up and store every partition."""
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    cluster.create_roles("store")
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int); CREATE TABLE sales (id int)",
        "INSERT INTO stock SELECT generate_series(1, 20), 0",
    )
    cluster.kill_nodes(1)
    wait_until_node_reports_down_nodes(cluster, 4, 1)
    writer = connect_observer(cluster, writer_index)
    writer.execute("INSERT INTO sales SELECT generate_series(1, 20)")
    writer.execute("CALL rumordb.wait_until_visible()")
    time.sleep(2)
    cluster.partition_nodes(1, 4)
    cluster.start_nodes(check=False)
    observer = connect_observer(cluster, 4)
    query = "SELECT node, state FROM system.nodes WHERE state <> 'down' ORDER BY node"
    wait_until(lambda: fetch_rows(observer, query) == [("n1", "up"), ("n4", "up")])
    store = cluster.connect(4, "store")
    if kind == "insert":
        store.execute("INSERT INTO stock VALUES (21, 20)")
    else:
        for key in range(1, 21):
            store.execute("UPDATE stock SET quantity = 1 WHERE id = %s", [key])
    assert fetch_value(store, "SELECT sum(quantity) FROM stock") == 20
