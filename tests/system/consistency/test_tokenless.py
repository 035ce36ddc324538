"""A client without a session token reads its own writes, or gets an error."""

import os
import secrets
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from support.cluster import (
    fetch_rows,
    fetch_value,
    get_node_paths,
    is_ready,
    run_rumordb,
    wait_until,
)
from support.connections import connect_as_own_client, fetch_rows_or_sqlstate
from support.datasets import CREATE_SALE_IDS, CREATE_STOCK
from support.network_faults import (
    block_links,
    isolate_last_node,
    needs_nftables,
    start_with_unreachable_writer,
)
from support.node_states import count_nodes, wait_for_node_state

# A mirror checks for expired writes every 60 s, and keeps each for at least 60 s.
MIRROR_RETENTION_SECONDS = 125
DATA_UNAVAILABLE = "58R01"
WRITER_REGION_INDEXES = (0, 3)


# A write without a read is planned on a catalog that lacks the DDL of the same client.


def insert_after_own_ddl_at_another_node(start_cluster, fault, ddl, backlog_statement_count):
    """Run `ddl` at n0 while n2 is away. Once all nodes are up, insert a row at n2 as the same client (role and address).
    Return the rows of `feed` with the notices of the INSERT, or None if the INSERT has failed."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE feed (id int PRIMARY KEY)",
        "CREATE TABLE sales (id int PRIMARY KEY, payload text)",
    )
    writer, _ = connect_as_own_client(cluster, 0)
    cluster.kill_nodes(2) if fault == "restart" else cluster.partition_nodes(2)
    wait_for_node_state(writer, "n2", "down")
    payload = " || ".join(f"md5((id * 16 + {index})::text)" for index in range(16))
    for first_id in range(0, 9000 * backlog_statement_count, 9000):
        writer.execute(
            f"INSERT INTO sales SELECT id, {payload} FROM generate_series({first_id}, {first_id + 8999}) AS id"
        )
    first_connection = cluster.connect(0)
    first_connection.execute(ddl)
    cluster.start_nodes() if fault == "restart" else cluster.heal_partition()
    wait_for_node_state(writer, "n2", "up")
    second_connection, notices = cluster.connect(2), []
    for name in ["n0", "n1", "n2"]:
        wait_for_node_state(second_connection, name, "up")
    second_connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    try:
        second_connection.execute("INSERT INTO feed VALUES (1)")
    except psycopg.DatabaseError:
        return None
    insert_notices = list(notices)
    second_connection.execute("CALL rumordb.wait_until_visible()")
    return fetch_rows(first_connection, "SELECT * FROM feed"), insert_notices


def write_during_partition(cluster, isolated_index):
    """Cut node `isolated_index` off. At n0, write a backlog, and then order 2 as the role `shop`."""
    cluster.create_roles("shop")
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, state text)",
        "CREATE TABLE sales (id int PRIMARY KEY, note text)",
    )
    writer, loader = cluster.connect(0, role="shop"), cluster.connect(0)
    loader.execute("SET rumordb.session_token = ''")
    writer.execute("INSERT INTO orders VALUES (1, 'new')")
    writer.execute("CALL rumordb.wait_until_visible()")
    cluster.partition_nodes(isolated_index)
    for first_id in range(0, 2_000_000, 100_000):
        loader.execute(
            "INSERT INTO sales SELECT id, md5(id::text) || md5((-id)::text) "
            f"FROM generate_series({first_id}, {first_id + 99_999}) AS id"
        )
    writer.execute("INSERT INTO orders VALUES (2, 'new')")


def fetch_orders(cluster, index):
    """Return the orders that `shop` reads at node `index`, or None if the node or the data is unavailable."""
    try:
        with cluster.connect(index, role="shop") as connection:
            return fetch_rows(connection, "SELECT * FROM orders ORDER BY id")
    except psycopg.Error as error:
        assert error.sqlstate in (None, "57P03", "58R01"), error
        return None


def check_failover(cluster, index):
    """Kill n0, heal the partition, and check that `shop` reads and updates order 2 at node `index`."""
    cluster.kill_nodes(0)
    cluster.heal_partition()
    rows = wait_until(lambda: fetch_orders(cluster, index), timeout_seconds=120)
    assert rows == [(1, "new"), (2, "new")]
    connection = cluster.connect(index, role="shop")
    assert connection.execute("UPDATE orders SET state = 'paid' WHERE id = 2").rowcount == 1


def restart_node(cluster, spawn_node, index):
    node = cluster.nodes[index]
    cluster.kill_nodes(index)
    spawn_node(*get_node_paths(cluster, index))
    wait_until(lambda: is_ready(node), description=f"n{index} is ready")


def start_pool(start_cluster):
    """Return a cluster of six nodes, and two connections of one client: at n0, where it has written, and at n1."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY, status text)")
    cluster.create_roles("shop", "analyst")
    writer, reader = cluster.connect(0, "shop"), cluster.connect(1, "shop")
    writer.execute("INSERT INTO orders VALUES (1, 'new')")
    writer.execute("CALL rumordb.wait_until_visible()")
    return cluster, writer, reader


def fetch_order_ids(connection):
    """Return the ids of all orders, or None if the query fails with 58R01."""
    try:
        return [
            order_id for (order_id,) in fetch_rows(connection, "SELECT id FROM orders ORDER BY id")
        ]
    except psycopg.DatabaseError as error:
        assert error.sqlstate == DATA_UNAVAILABLE
        return None


def write_behind_region_cut(cluster, writer):
    cluster.partition_nodes(*WRITER_REGION_INDEXES)
    observer = cluster.connect(1, "analyst")
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(
        lambda: fetch_value(observer, query) == len(WRITER_REGION_INDEXES),
        description="region r0 is down",
    )
    writer.execute("INSERT INTO orders VALUES (2, 'new')")


@pytest.mark.parametrize(
    "fault, ddl",
    [
        ("restart", "TRUNCATE feed"),
        (
            "partition",
            "ALTER TABLE feed RENAME TO old_feed; CREATE TABLE feed (id int PRIMARY KEY)",
        ),
    ],
    ids=["truncate", "table_swap"],
)
def test_insert_follows_the_ddl_of_its_client_at_a_node_that_catches_up(start_cluster, fault, ddl):
    """The writes of a client without a token apply in the order of their acknowledgements if all nodes answer."""
    result = insert_after_own_ddl_at_another_node(
        start_cluster, fault, ddl, backlog_statement_count=30
    )
    assert result is None or result[0] == [(1,)], f"(rows, notices)={result}"


def test_control_insert_follows_the_ddl_of_its_client_at_a_node_without_a_backlog(start_cluster):
    """A control, with a node that catches up at once."""
    assert insert_after_own_ddl_at_another_node(
        start_cluster, "restart", "TRUNCATE feed", backlog_statement_count=0
    )[0] == [(1,)]


@pytest.mark.parametrize("writer_index", [0, 2])
def test_insert_follows_the_ddl_of_its_client_at_a_node_on_an_old_disk(
    start_cluster, tmp_path, writer_index
):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE feed (id int PRIMARY KEY); CREATE TABLE sales (id int PRIMARY KEY, payload text)"
    )
    data_directory = cluster.nodes[2]["data_directory"]
    cluster.kill_nodes(2)
    shutil.copytree(data_directory, tmp_path / "old_disk")
    cluster.start_nodes()
    payload = " || ".join(f"md5((id * 16 + {index})::text)" for index in range(16))
    inserts = [
        f"INSERT INTO sales SELECT id, {payload} FROM generate_series({start}, {start + 8999}) AS id"
        for start in range(0, 180_000, 9000)
    ]
    cluster.run_statements(*inserts, "TRUNCATE feed", index=writer_index)
    cluster.kill_nodes(2)
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "old_disk", data_directory)

    def try_connection():
        with suppress(psycopg.OperationalError, IndexError):
            return cluster.connect(2)

    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.start_nodes)
        connection = wait_until(try_connection)
        wait_until(lambda: fetch_value(connection, "SELECT count(*) FROM system.resources") == 3)
        connection.execute("INSERT INTO feed VALUES (1)")
    connection.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(cluster.connect(0), "SELECT id FROM feed") == [(1,)]


def test_lagging_node_reads_an_old_write_of_its_client(start_cluster):
    cluster = start_cluster()
    write_during_partition(cluster, 2)
    time.sleep(MIRROR_RETENTION_SECONDS)
    check_failover(cluster, 2)


def test_lagging_node_reads_a_write_whose_mirror_has_restarted(start_cluster, spawn_node):
    cluster = start_cluster()
    write_during_partition(cluster, 2)
    # These rows make the mirror n1 delete the log file that has order 2.
    loader = cluster.connect(0)
    for row_id in range(-400, 0):
        loader.execute("INSERT INTO sales VALUES (%s, %s)", [row_id, secrets.token_hex(50_000)])
    time.sleep(10)
    cluster.kill_nodes(1)
    spawn_node(cluster.directory / "config/n1/node.toml", cluster.directory / "logs/n1.log")
    wait_until(lambda: fetch_orders(cluster, 1))
    check_failover(cluster, 2)


def test_lagging_node_reads_a_write_whose_former_mirror_is_down(start_cluster):
    """n3 is the usual mirror of n0, and n1 replaces it during the partition."""
    cluster = start_cluster(6)
    write_during_partition(cluster, 3)
    time.sleep(5)
    cluster.kill_nodes(1)
    time.sleep(35)  # n0 reports a mirror for 30 s after its last batch.
    check_failover(cluster, 3)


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


@pytest.mark.parametrize(
    "restart_time", ["before_partition", "during_partition", pytest.param(None, id="control")]
)
def test_restarted_node_knows_where_a_client_writes(start_cluster, spawn_node, restart_time):
    """A pool has an open connection that has written at n0. Its read at n2 reflects its writes or fails."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    writer = cluster.connect(0)
    writer.execute("INSERT INTO sales VALUES (1)")
    writer.execute("CALL rumordb.wait_until_visible()")
    if restart_time == "before_partition":
        restart_node(cluster, spawn_node, 2)
    for _ in range(10):
        writer.execute("INSERT INTO sales VALUES (1)")
        time.sleep(1)
    isolate_last_node(cluster)
    writer.execute("INSERT INTO sales VALUES (2)")
    if restart_time == "during_partition":
        restart_node(cluster, spawn_node, 2)
    reader = cluster.connect(2)
    result = fetch_rows_or_sqlstate(reader, "SELECT id FROM sales ORDER BY id")
    deleted_count = reader.execute("DELETE FROM sales WHERE id = 2").rowcount
    assert (result, deleted_count) in (([(1,), (2,)], 1), (DATA_UNAVAILABLE, 1))


@pytest.mark.parametrize("is_partitioned", [True, pytest.param(False, id="control")])
def test_pool_does_not_miss_its_table_behind_a_partition(start_cluster, is_partitioned):
    """The node at which the client is known to write is silent with its mirror, so an unknown name proves nothing."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    if is_partitioned:
        isolate_last_node(cluster)
    cluster.connect(0).execute("CREATE TABLE staging (id int PRIMARY KEY)")
    result = fetch_rows_or_sqlstate(cluster.connect(2), "SELECT * FROM staging")
    assert result in ([], DATA_UNAVAILABLE)


@pytest.mark.parametrize("is_restarted", [True, pytest.param(False, id="control")])
def test_mirror_answers_for_a_killed_node_after_a_restart_of_the_reader(
    start_cluster, spawn_node, is_restarted
):
    """n5 had been down for 18 s when the client wrote at n0, and the mirror of n0 answers."""
    cluster = start_cluster(6, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    cluster.kill_nodes(5)
    time.sleep(18)
    cluster.connect(0).execute("INSERT INTO sales VALUES (1)")
    cluster.kill_nodes(0)
    if is_restarted:
        restart_node(cluster, spawn_node, 1)
    wait_until(lambda: count_nodes(cluster, 1, "down") == 2, description="n0 and n5 are down")
    time.sleep(15)
    assert fetch_rows_or_sqlstate(cluster.connect(1), "SELECT id FROM sales") == [(1,)]


def test_error_names_the_writer_and_the_way_to_read(start_cluster, tmp_path):
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 3)
    with pytest.raises(psycopg.DatabaseError, match=r"\(n0\).*SET rumordb.session_token = ''"):
        connection.execute("SELECT * FROM orders")
    connection.execute("SET rumordb.session_token = ''")
    assert fetch_rows(connection, "SELECT * FROM orders") == [(1,)]
    run_rumordb("backup", "--dsn", cluster.nodes[1]["dsn"], tmp_path / "backup")


def test_error_also_names_the_partitions_without_a_replica(start_cluster):
    _, connection = start_with_unreachable_writer(start_cluster, 0, 2, 3, 4, 5)
    with pytest.raises(psycopg.DatabaseError, match=r'partitions .* of table "orders".*\(n0\)'):
        connection.execute("SELECT * FROM orders")


def test_mirror_answers_for_a_writer_that_is_killed_with_an_unrelated_node(start_cluster):
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)"
    )
    cluster.kill_nodes(0, 5)
    assert fetch_rows(cluster.connect(1), "SELECT * FROM orders") == [(1,)]


def test_read_fails_if_a_writer_is_killed_with_the_mirror_that_it_took_in_a_partition(
    start_cluster,
):
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 5)
    cluster.connect(0).execute("INSERT INTO orders VALUES (2)")
    cluster.kill_nodes(0, 5)
    cluster.run_command("heal", check=False)
    with pytest.raises(psycopg.DatabaseError, match=r"\(n0\).*SET rumordb.session_token = ''"):
        connection.execute("SELECT * FROM orders")


def test_read_reflects_write_behind_region_cut_or_fails(start_cluster):
    """The node at which the client is known to write is unreachable, and so is its mirror."""
    cluster, writer, reader = start_pool(start_cluster)
    write_behind_region_cut(cluster, writer)
    assert fetch_order_ids(reader) in ([1, 2], None)


def test_update_of_own_row_behind_region_cut_applies_after_heal(start_cluster):
    """The acknowledged update of a row that the same client has inserted applies, or is listed."""
    cluster, writer, reader = start_pool(start_cluster)
    write_behind_region_cut(cluster, writer)
    reader.execute("UPDATE orders SET status = 'paid' WHERE id = 2")
    cluster.heal_partition()
    observer = cluster.connect(2, "analyst")
    query = "SELECT count(*) FROM orders WHERE id = 2 AND (status = 'paid' OR EXISTS (SELECT 1 FROM system.conflicts))"
    wait_until(
        lambda: fetch_value(observer, query) == 1,
        description="order 2 is paid, or the update is a conflict",
    )


def test_read_reflects_write_at_briefly_paused_nodes_or_fails(start_cluster):
    """The writer's node and its mirror stall for 1.5 s right after the acknowledgement, without a partition."""
    cluster, writer, reader = start_pool(start_cluster)
    process_ids = [cluster.get_process_ids()[index] for index in WRITER_REGION_INDEXES]

    def send_signal(signal_number):
        for process_id in process_ids:
            os.kill(process_id, signal_number)

    writer.execute("INSERT INTO orders VALUES (2, 'new')")
    send_signal(signal.SIGSTOP)
    timer = threading.Timer(1.5, send_signal, [signal.SIGCONT])
    timer.start()
    order_ids = fetch_order_ids(reader)
    timer.join()
    assert order_ids in ([1, 2], None)


def test_control_client_without_writes_reads_during_region_cut(start_cluster):
    """An analyst who is connected on both sides, and has never written, still gets an answer."""
    cluster, writer, _ = start_pool(start_cluster)
    connections = [cluster.connect(index, "analyst") for index in (0, 1)]
    assert [fetch_order_ids(connection) for connection in connections] == [[1], [1]]
    write_behind_region_cut(cluster, writer)
    assert fetch_order_ids(connections[1]) == [1]


def test_control_pool_reads_its_write_after_the_node_is_killed(start_cluster):
    """The mirror answers for a killed node."""
    cluster, writer, reader = start_pool(start_cluster)
    writer.execute("INSERT INTO orders VALUES (2, 'new')")
    cluster.kill_nodes(0)
    assert fetch_order_ids(reader) == [1, 2]
