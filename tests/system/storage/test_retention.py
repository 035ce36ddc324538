"""Rows expire, and refreshed rows stay, while nodes fail."""

import ipaddress
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import (
    ROLE_PASSWORD,
    fetch_rows,
    fetch_value,
    get_node_paths,
    run_rumordb,
    wait_until,
)
from support.connections import connect_session, connect_with_token
from support.network_faults import (
    block_links,
    disconnect_node,
    drop_packets,
    needs_nftables,
    reconnect_node,
    write_backlog,
)
from support.node_states import count_down_nodes, count_nodes, wait_for_equal_digests

RETENTION = "WITH (retention_column = created_at, retention_period = '2 seconds')"


def check_refreshed_rows_stay(cluster, absent_index, fault):
    cluster.run_statements(
        "CREATE TABLE sessions (id int PRIMARY KEY, last_seen timestamptz NOT NULL)"
        " WITH (retention_column = last_seen, retention_period = '10 seconds')",
        "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)",
        "INSERT INTO sessions SELECT id, now() FROM generate_series(1, 100) id",
    )
    connection = connect_session(cluster, 1)

    def refresh_rows(duration_seconds):
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            assert connection.execute("UPDATE sessions SET last_seen = now()").rowcount == 100
            time.sleep(0.5)

    refresh_rows(2)
    disconnect_node(cluster, absent_index, fault)
    with ThreadPoolExecutor(1) as executor:
        backlog = executor.submit(write_backlog, cluster, 1)
        refresh_rows(14)
        backlog.result()
        reconnection = executor.submit(reconnect_node, cluster, fault)
        refresh_rows(10)
        reconnection.result()


@pytest.mark.parametrize("added_count", [2, 1], ids=["two_nodes", "control"])
def test_nodes_added_to_a_minority_do_not_expire_rows(start_cluster, spawn_node, added_count):
    """n1 and n2 remove the policy. n0 still has it, and reaches only the added nodes."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE events (id int PRIMARY KEY, day date NOT NULL)"
        " WITH (retention_column = day, retention_period = '1 year')"
    )
    minority, majority = (connect_with_token(cluster, index) for index in (0, 1))
    first_address = ipaddress.ip_address(cluster.nodes[0]["address"])
    minority_set, majority_set = (
        "{" + ", ".join(str(first_address + index) for index in indexes) + "}"
        for indexes in ((0, 3, 4), (1, 2))
    )
    with drop_packets(
        f"ip saddr {minority_set} ip daddr {majority_set}",
        f"ip saddr {majority_set} ip daddr {minority_set}",
    ):
        wait_until(lambda: count_nodes(cluster, 0, "down") == 2)
        majority.execute("ALTER TABLE events RESET (retention_column, retention_period)")
        minority.execute("INSERT INTO events VALUES (1, '2000-01-01')")
        options = ["--data-dir", cluster.directory, "--dsn", cluster.nodes[0]["dsn"]]
        run_rumordb("admin", "add-node", *options, "--count", added_count)
        for node in cluster.nodes[3:]:
            spawn_node(*get_node_paths(cluster, int(node["name"][1:])))
        wait_until(lambda: count_nodes(cluster, 0, "down") == 2)
        time.sleep(15)  # Several expiry rounds run.
        assert fetch_rows(minority, "SELECT table_name FROM system.expiries") == []


def test_skipped_insert_stays_skipped_when_the_other_side_expires_the_row(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE carts (id int PRIMARY KEY, changed_at timestamptz NOT NULL)",
        f"CREATE ROLE store LOGIN PASSWORD '{ROLE_PASSWORD}'",
        "GRANT SELECT, INSERT ON carts TO store",
        "INSERT INTO carts VALUES (1, '2000-01-01'), (2, '2000-01-01')",
    )
    owner, isolated = connect_session(cluster), connect_session(cluster, 2)
    store = connect_session(cluster, 2, role="store")
    cluster.partition_nodes(2)
    wait_until(lambda: count_down_nodes(owner) == 1)
    store.execute("INSERT INTO carts VALUES (1, now())")
    assert fetch_rows(store, "SELECT id FROM carts WHERE changed_at > '2001-01-01'") == []
    assert not isolated.execute(
        "INSERT INTO carts VALUES (2, now()) ON CONFLICT DO NOTHING"
    ).rowcount
    owner.execute(
        "ALTER TABLE carts SET (retention_column = changed_at, retention_period = '1 day')"
    )
    wait_until(lambda: fetch_value(owner, "SELECT count(*) FROM carts") == 0, 60)
    cluster.heal_partition()
    isolated.execute("CALL rumordb.wait_until_visible()")
    wait_until(
        lambda: not fetch_rows(store, "SELECT id FROM carts WHERE changed_at < '2001-01-01'")
    )
    wait_for_equal_digests(owner)
    assert fetch_rows(store, "SELECT id FROM carts") == []


@needs_nftables
@pytest.mark.parametrize("has_remote_write", [True, False], ids=["write_at_n2", "control"])
def test_majority_publishes_writes_and_expiries_behind_a_partial_partition(
    start_cluster, has_remote_write
):
    """n2 reaches only n5. The five connected nodes still see each other's writes, and expire rows."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)",
        f"CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz NOT NULL) {RETENTION}",
        "INSERT INTO events VALUES (1, now() + interval '12 seconds')",
    )
    with block_links(cluster, [2], [0, 1, 3, 4]):
        time.sleep(6)
        if has_remote_write:
            connect_with_token(cluster, 2).execute(
                "INSERT INTO sales SELECT generate_series(1, 20)"
            )
        time.sleep(4)
        connect_with_token(cluster, 0).execute("INSERT INTO events VALUES (2, '9000-01-01')")
        time.sleep(20)
        assert fetch_rows(connect_with_token(cluster, 0), "SELECT id FROM events") == [(2,)]


@pytest.mark.load_sensitive
@pytest.mark.parametrize("update_count", [100, 10], ids=["shared_replay", "control"])
def test_lookup_does_not_wait_for_the_replay_of_another_table(start_cluster, update_count):
    """After an expiry, the lookup of a small row does not wait while a long history of another table is replayed."""
    cluster = start_cluster(node_count=1)
    connection = cluster.connect()
    for table, count, size in [("documents", 6000, 100_000), ("counters", update_count, 1)]:
        connection.execute(
            f"CREATE TABLE {table} (id int PRIMARY KEY, created_at timestamptz NOT NULL, data bytea) {RETENTION}"
        )
        connection.execute(f"INSERT INTO {table} VALUES (1, '9000-01-01', '')")
        for _ in range(count):
            connection.execute(
                f"UPDATE {table} SET data = %b WHERE id = 1", (os.urandom(8) + bytes(size),)
            )
    for table in ["documents", "counters"]:
        connection.execute(f"INSERT INTO {table} VALUES (0, now(), '')")
        wait_until(
            lambda table=table: not fetch_rows(connection, f"SELECT id FROM {table} WHERE id = 0")
        )
        cluster.run_statements(
            f"INSERT INTO {table} VALUES (1, '9000-01-01', '') ON CONFLICT (id) DO UPDATE SET data = 'last'"
        )

    def look_up_row(reader, table):
        assert fetch_value(reader, f"SELECT data FROM {table} WHERE id = 1") == b"last"

    readers, cpu_seconds = (
        [connect_with_token(cluster, 0) for _ in range(2)],
        cluster.get_cpu_seconds(),
    )
    with ThreadPoolExecutor() as executor:
        long_lookup = executor.submit(look_up_row, readers[0], "documents")
        wait_until(lambda: cluster.get_cpu_seconds() > cpu_seconds + 0.05 or long_lookup.done())
        look_up_row(readers[1], "counters")
        short_cpu_seconds = cluster.get_cpu_seconds() - cpu_seconds
        long_lookup.result()
    # Unlike the elapsed time, the node's CPU time does not grow while other processes run.
    assert short_cpu_seconds < max(0.3, (cluster.get_cpu_seconds() - cpu_seconds) / 4)


@pytest.mark.parametrize("fault", ["partition", "kill"])
def test_return_of_the_first_node_keeps_refreshed_rows(start_cluster, fault):
    """Rows whose time the connected majority raises twice a second stay when n0 returns from an outage."""
    check_refreshed_rows_stay(start_cluster(), 0, fault)


def test_control_return_of_another_node_keeps_refreshed_rows(start_cluster):
    """The same outage of n2 expires no row."""
    check_refreshed_rows_stay(start_cluster(), 2, "partition")


@pytest.mark.parametrize("backlog_mib", [192, 0], ids=["reconciling", "control_no_backlog"])
def test_update_before_the_due_time_keeps_a_row_while_another_node_reconciles(
    start_cluster, backlog_mib
):
    """A row whose time is raised 3 s before it is due stays, also while n2 catches up. n0 and n1 have no fault."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE sessions (id int PRIMARY KEY, last_seen timestamptz NOT NULL)"
        " WITH (retention_column = last_seen, retention_period = '1 hour')",
        "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)",
    )
    connection = connect_session(cluster, 0)
    cluster.partition_nodes(2)
    write_backlog(cluster, 1, backlog_mib)
    time.sleep(5)
    connection.execute(
        "INSERT INTO sessions VALUES (1, now() - interval '1 hour' + interval '7 seconds')"
    )
    time.sleep(2)
    cluster.heal_partition()
    time.sleep(2)
    assert connection.execute("UPDATE sessions SET last_seen = now() WHERE id = 1").rowcount == 1
    time.sleep(8)
    assert fetch_rows(connection, "SELECT id FROM sessions") == [(1,)]


@pytest.mark.parametrize(
    "privileges",
    ["SELECT, INSERT", "SELECT, INSERT, UPDATE"],
    ids=["insert_only", "control_update"],
)
def test_insert_without_update_privilege_does_not_yield_to_an_expired_row(
    start_cluster, privileges
):
    """The key of an expired row has no row, so an acknowledged INSERT of that key is visible."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE carts (id int PRIMARY KEY, changed_at timestamptz NOT NULL, content text)"
        " WITH (retention_column = changed_at, retention_period = '20 seconds')",
        f"CREATE ROLE store LOGIN PASSWORD '{ROLE_PASSWORD}'",
        f"GRANT {privileges} ON carts TO store",
    )
    owner, store = connect_session(cluster), connect_session(cluster, role="store")
    store.execute("INSERT INTO carts VALUES (1, now() - interval '17 seconds', 'first')")
    store.execute("CALL rumordb.wait_until_visible()")
    assert (
        owner.execute(
            "UPDATE carts SET changed_at = now() - interval '13 seconds' WHERE id = 1"
        ).rowcount
        == 1
    )
    wait_until(
        lambda: not fetch_rows(owner, "SELECT id FROM carts"),
        description="the first row has expired",
    )
    time.sleep(3)
    store.execute("INSERT INTO carts VALUES (1, now(), 'second')")
    assert fetch_rows(store, "SELECT content FROM carts") == [("second",)]


@pytest.mark.parametrize("has_expiry", [True, False], ids=["unrelated_expiry", "control_no_expiry"])
def test_conflict_of_an_erased_row_outlasts_an_unrelated_expiry(start_cluster, has_expiry):
    """An update that a DELETE had not seen stays a conflict after VACUUM, until its row's time has expired."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, created_at timestamptz NOT NULL, status text)"
        " WITH (retention_column = created_at, retention_period = '2 years')",
        "INSERT INTO orders VALUES (1, now(), 'open')",
    )
    updater, deleter = connect_session(cluster), connect_session(cluster)
    with updater.transaction():
        updater.execute("UPDATE orders SET status = 'paid' WHERE id = 1")
        deleter.execute("DELETE FROM orders WHERE id = 1")
    updater.execute("CALL rumordb.wait_until_visible()")
    deleter.execute("VACUUM")
    query = "SELECT kind, lost_values FROM system.conflicts WHERE primary_key = '{\"id\": 1}'"
    assert fetch_rows(deleter, query) == [("missing_row", '{"status": "paid"}')]
    if has_expiry:
        deleter.execute("INSERT INTO orders VALUES (2, now() - interval '3 years', 'closed')")
        wait_until(
            lambda: not fetch_rows(deleter, "SELECT id FROM orders"),
            description="row 2 has expired",
        )
    assert fetch_rows(deleter, query) == [("missing_row", '{"status": "paid"}')]
