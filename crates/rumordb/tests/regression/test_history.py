"""Replication under faults: read-your-writes, staleness notices, availability and the bound on failures.

The tests of partial partitions use nftables, and are skipped without root or `nft`.
"""

import os
import re
import shutil
import subprocess
import time
from contextlib import contextmanager
from datetime import UTC, datetime

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, wait_until

CREATE_STOCK = "CREATE TABLE stock (id int PRIMARY KEY, quantity int)"
needs_nftables = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("nft"), reason="needs root and nft"
)


@contextmanager
def block_links(cluster, indexes, other_indexes, protocols="tcp, udp"):
    """Drop the packets of `protocols` between the nodes `indexes` and the nodes `other_indexes`, in both directions."""
    first, second = (
        ",".join(cluster.nodes[index]["address"] for index in group)
        for group in (indexes, other_indexes)
    )
    rules = "".join(
        f"ip saddr {{ {source} }} ip daddr {{ {target} }} ip protocol {{ {protocols} }} drop; "
        for source, target in ((first, second), (second, first))
    )
    table = f"rumordb_test_{time.monotonic_ns()}"
    subprocess.run(
        [
            "nft",
            f"table ip {table} {{ chain input {{ type filter hook input priority 0; {rules} }}; }}",
        ],
        check=True,
    )
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


def connect_with_notices(cluster, index, role=None, has_token=False):
    """Return a connection, and the list that receives its notices."""
    connection, notices = cluster.connect(index, role), []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    if has_token:
        connection.execute("SET rumordb.session_token = ''")
    return connection, notices


@needs_nftables
@pytest.mark.parametrize("has_early_read", [True, False], ids=["early_read", "control"])
def test_pool_updates_own_insert_behind_a_partial_partition(start_cluster, has_early_read):
    """n0 reaches only n5, which mirrors its writes and reaches every node. An earlier read at n2 must not hide them."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(CREATE_STOCK)
    cluster.create_roles("pool")
    writer, reader = cluster.connect(0, "pool"), cluster.connect(2, "pool")
    writer.execute("INSERT INTO stock VALUES (0, 10)")
    assert fetch_rows(reader, "SELECT id FROM stock") == [(0,)]
    time.sleep(3)  # The mirrors release the first insert.
    with block_links(cluster, [0], [1, 2, 3, 4]):
        if has_early_read:
            for _ in range(3):
                reader.execute("SELECT * FROM stock WHERE id = 0")
        row_counts = []
        for key in range(1, 6):
            writer.execute(f"INSERT INTO stock VALUES ({key}, 10)")
            row_counts.append(
                reader.execute(f"UPDATE stock SET quantity = 9 WHERE id = {key}").rowcount
            )
    assert row_counts == [1] * 5


@pytest.mark.parametrize("is_restarted", [True, False], ids=["backlog", "control"])
def test_writes_by_key_see_the_visible_rows_while_another_node_catches_up(
    start_cluster, is_restarted
):
    """After wait_until_visible(), writes by key at n1 see what SELECT sees. All nodes are up, and n2 pulls a backlog."""
    cluster = start_cluster(memory_mib=1024)
    cluster.run_statements(
        CREATE_STOCK,
        "INSERT INTO stock VALUES (2, 10)",
        "CREATE TABLE documents (id int PRIMARY KEY, body text)",
    )
    cluster.create_roles("office", "till")
    office = cluster.connect(0, "office")
    if is_restarted:
        cluster.kill_nodes(2)
    for first_key in range(0, 300_000, 30_000):
        with office.cursor().copy("COPY documents FROM STDIN") as copy:
            copy.write(
                "".join(
                    f"{key}\t{os.urandom(500).hex()}\n"
                    for key in range(first_key, first_key + 30_000)
                )
            )
    office.execute("CALL rumordb.wait_until_visible()")
    cluster.start_nodes()
    office.execute("INSERT INTO stock VALUES (1, 10); DELETE FROM stock WHERE id = 2")
    office.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(cluster.connect(1, "till"), "SELECT * FROM stock") == [(1, 10)]
    till, notices = connect_with_notices(cluster, 1, "till")
    statements = [
        "UPDATE stock SET quantity = quantity - 1 WHERE id = 1",
        "INSERT INTO stock VALUES (2, 5) ON CONFLICT DO NOTHING",
    ]
    row_counts = [till.execute(statement).rowcount for statement in statements]
    assert row_counts == [1, 1], f"row_counts={row_counts}, notices={notices}"


@needs_nftables
@pytest.mark.parametrize(
    "statement",
    ["DELETE FROM stock WHERE id = 1", "DELETE FROM stock WHERE id + 0 = 1"],
    ids=["by_key", "control"],
)
def test_delete_by_key_finds_an_old_row_at_a_node_that_reaches_all_others(start_cluster, statement):
    """n0 does not reach n1 and n2. A row that was inserted at n1 16 s ago can be deleted at n5."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(CREATE_STOCK)
    cluster.create_roles("office", "till")
    with block_links(cluster, [0], [1, 2]):
        cluster.connect(1, "office").execute("INSERT INTO stock VALUES (0, 10)")
        time.sleep(5)
        cluster.connect(1, "office").execute("INSERT INTO stock VALUES (1, 10)")
        time.sleep(16)
        assert fetch_rows(cluster.connect(5, "till"), "SELECT * FROM stock WHERE id = 1") == [
            (1, 10)
        ]
        till, notices = connect_with_notices(cluster, 5, "till")
        assert till.execute(statement).rowcount == 1, (
            f"the DELETE has no effect, with the notices {notices}"
        )


def test_reads_of_a_transaction_that_starts_with_a_write_by_key_have_a_staleness_notice(
    start_cluster,
):
    """Each answer lacks a row that the unreachable region r0 has acknowledged 16 s ago."""
    cluster = start_cluster()
    cluster.run_statements(CREATE_STOCK, "INSERT INTO stock VALUES (0, 10)")
    cluster.create_roles("office")
    cluster.partition_nodes(0)
    cluster.connect(0, "office").execute("INSERT INTO stock VALUES (1, 10)")
    time.sleep(16)

    def has_notice(statements):
        connection, notices = connect_with_notices(cluster, 1, has_token=True)
        connection.execute(f"BEGIN; {statements}; ROLLBACK")
        return any("region r0" in notice for notice in notices)

    assert has_notice("SELECT * FROM stock WHERE id = 1"), "the control has no notice"
    transactions = [
        "UPDATE stock SET quantity = 9 WHERE id = 0; SELECT * FROM stock WHERE id = 1",
        "UPDATE stock SET quantity = 9 WHERE id = 1 RETURNING id",
        "DELETE FROM stock WHERE id = 1",
    ]
    assert [statements for statements in transactions if not has_notice(statements)] == []


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restart", "control"])
def test_staleness_notice_starts_before_the_missing_write(start_cluster, is_restarted):
    """The time in the notice precedes each missing write, also if the reading node has restarted during the partition."""
    cluster = start_cluster()
    cluster.run_statements(CREATE_STOCK)
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO stock VALUES (1, 10)")
    write_time = datetime.now(UTC)
    time.sleep(20)
    if is_restarted:
        cluster.kill_nodes(1)
        cluster.start_nodes(check=False)
    connection, notices = connect_with_notices(cluster, 1, has_token=True)
    wait_until(
        lambda: (
            fetch_value(connection, "SELECT state FROM system.nodes WHERE node = 'n0'") == "down"
        )
    )
    notices.clear()
    assert fetch_rows(connection, "SELECT * FROM stock") == []
    times = re.findall(r"region r0 since (\S+ \S+) UTC", " ".join(notices))
    assert min(map(datetime.fromisoformat, times)).replace(tzinfo=UTC) <= write_time, notices


@needs_nftables
@pytest.mark.parametrize("protocols", ["tcp", "tcp, udp"], ids=["tcp_only", "control"])
def test_answer_has_a_staleness_notice_while_a_firewall_drops_the_connections_of_a_region(
    start_cluster, protocols
):
    """The answer at n1 has the row that r0 acknowledged 16 s ago, or a notice that names r0."""
    cluster = start_cluster()
    cluster.run_statements(CREATE_STOCK)
    with block_links(cluster, [0], [1, 2], protocols):
        cluster.connect(0).execute("INSERT INTO stock VALUES (1, 10)")
        time.sleep(16)
        connection, notices = connect_with_notices(cluster, 1, has_token=True)
        rows = fetch_rows(connection, "SELECT * FROM stock")
    assert rows or any("region r0" in notice for notice in notices), (
        f"rows={rows}, notices={notices}"
    )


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


@pytest.mark.parametrize("is_disk_lost", [True, False], ids=["lost_disk", "control"])
def test_staleness_notice_names_the_region_of_the_writer(start_cluster, is_disk_lost):
    """The answer at n0 has the row that n1 acknowledged, or a notice that names r1. Its mirror n2 is unreachable."""
    cluster = start_cluster()
    cluster.run_statements(CREATE_STOCK)
    cluster.partition_nodes(0)
    connect_with_notices(cluster, 1, has_token=True)[0].execute("INSERT INTO stock VALUES (1, 10)")
    write_time = time.monotonic()
    cluster.kill_nodes(1)
    if is_disk_lost:
        shutil.rmtree(cluster.nodes[1]["data_directory"])
    cluster.partition_nodes(2)
    cluster.start_nodes(check=False)
    time.sleep(max(0, write_time + 20 - time.monotonic()))
    connection, notices = connect_with_notices(cluster, 0, has_token=True)
    assert fetch_rows(connection, "SELECT * FROM stock") or any(
        "region r1" in notice for notice in notices
    ), notices


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "TRUNCATE sales",
        "INSERT INTO stock VALUES (1, 10)",
    ],
    ids=["create_table", "truncate", "control"],
)
def test_write_with_two_copies_survives_the_loss_of_the_ddl_that_it_depends_on(
    start_cluster, statement
):
    """An insert that n1 and n2 have stored becomes visible or is a conflict after the isolated n0 loses its disk."""
    cluster = start_cluster()
    cluster.run_statements(
        CREATE_STOCK,
        *["CREATE TABLE sales (id int PRIMARY KEY)"] * (not statement.startswith("CREATE")),
    )
    cluster.partition_nodes(0)
    first_connection, second_connection = cluster.connect(0), cluster.connect(1)
    first_connection.execute(statement)
    second_connection.execute(
        f"SET rumordb.session_token = '{fetch_value(first_connection, 'SHOW rumordb.session_token')}'"
    )
    second_connection.execute("INSERT INTO sales VALUES (4711)")
    second_connection.execute("INSERT INTO stock VALUES (2, 10)")
    cluster.kill_nodes(0)
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes(check=False)
    reader, _ = connect_with_notices(cluster, 2, has_token=True)
    wait_until(
        lambda: fetch_rows(reader, "SELECT * FROM stock WHERE id = 2"),
        60,
        "the dependents of the void commit are visible",
    )

    def has_row():
        tables = fetch_rows(
            reader, "SELECT table_name FROM system.tables WHERE table_name = 'sales'"
        )
        return (tables and fetch_rows(reader, "SELECT * FROM sales")) or fetch_rows(
            reader, "SELECT kind FROM system.conflicts WHERE primary_key LIKE '%4711%'"
        )

    wait_until(has_row, 20, "the row 4711 is in sales or in system.conflicts")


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
