"""A client without a token fails over from a killed node to one that is still catching up."""

import secrets
import time

import psycopg
from conftest import fetch_rows, wait_until

# A mirror checks for expired writes every 60 s, and keeps each for at least 60 s.
MIRROR_RETENTION_SECONDS = 125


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
