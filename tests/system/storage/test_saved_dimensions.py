"""A stopped node keeps its cached dimension columns in a file, which changes no answer."""

import os
import re
import signal
from pathlib import Path

import pytest
from support.cluster import fetch_rows, get_node_paths, wait_until
from support.erasure import find_files, run_vacuum

ITEM_COUNT = 4000
SALES_PER_ITEM = 60
SECRET = "category-of-the-deleted-item"
REVENUE_QUERY = (
    "SELECT category, sum(price * least(id, 1)), count(price) "
    "FROM sales JOIN items USING (item) GROUP BY 1 ORDER BY 1"
)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE items (item BIGINT PRIMARY KEY, category TEXT, price INT)",
        "CREATE TABLE sales (id BIGINT PRIMARY KEY, item BIGINT)",
        f"""INSERT INTO items SELECT n::BIGINT * 1000003, 'category-' || n % 5, nullif(n % 90, 0)
            FROM generate_series(1, {ITEM_COUNT}) AS t(n)""",
        f"""INSERT INTO sales SELECT n, n::BIGINT * 7919 % {ITEM_COUNT + 9} * 1000003
            FROM generate_series(1, {ITEM_COUNT * SALES_PER_ITEM}) AS t(n)""",
        f"UPDATE items SET category = '{SECRET}' WHERE item = 7 * 1000003",
    )
    return cluster


def check_revenue(cluster):
    """Compare the join on cached columns with a shuffle, which uses none."""
    with cluster.connect() as connection:
        connection.execute("SET rumordb.partial_aggregates = off")
        connection.execute("SET rumordb.join_strategy = shuffle")
        expected_rows = fetch_rows(connection, REVENUE_QUERY)
        connection.execute("SET rumordb.join_strategy = semi_join")
        assert fetch_rows(connection, REVENUE_QUERY) == expected_rows


def get_file_path(cluster):
    return Path(cluster.nodes[0]["data_directory"]) / "dimension-cache"


def stop_with_saved_blocks(cluster):
    """Stop the first node at a moment when it has blocks. Compaction can replace them at any time."""

    def has_saved_blocks():
        cluster.start_nodes()
        check_revenue(cluster)
        os.kill(cluster.get_process_ids()[0], signal.SIGTERM)
        wait_until(lambda: 0 not in cluster.get_process_ids(), 60)
        return get_file_path(cluster).exists()

    wait_until(has_saved_blocks, 180)


def restart_and_read_outcome(cluster):
    """Start the first node, and return the line of its log that reports on the file."""
    log_path = get_node_paths(cluster, 0)[1]
    old_length = len(log_path.read_text())
    cluster.start_nodes()
    assert not get_file_path(cluster).exists()

    def find_outcome():
        return re.search(r".*restore.*dimension columns.*\n", log_path.read_text()[old_length:])

    wait_until(find_outcome, 90)
    return find_outcome()[0]


def test_restored_blocks_have_the_changes_that_their_node_has_missed(cluster):
    def has_restored_blocks():
        stop_with_saved_blocks(cluster)
        cluster.run_statements(
            "UPDATE items SET price = coalesce(price, 0) + 100000 WHERE item % 10 = 0",
            "UPDATE items SET category = category || '+', price = NULL WHERE item % 10 = 1",
            "DELETE FROM items WHERE item = (SELECT max(item) FROM items)",
            "INSERT INTO items VALUES (0, 'new', 5)",
            index=1,
        )
        outcome = restart_and_read_outcome(cluster)
        check_revenue(cluster)
        return re.search('"block_count":[1-9]', outcome)

    wait_until(has_restored_blocks, 240)


def test_damaged_file_is_ignored(cluster):
    stop_with_saved_blocks(cluster)
    contents = bytearray(get_file_path(cluster).read_bytes())
    contents[-100] ^= 1
    get_file_path(cluster).write_bytes(contents)
    assert "checksum" in restart_and_read_outcome(cluster)
    check_revenue(cluster)


def test_file_has_no_erased_value(cluster):
    check_revenue(cluster)
    with cluster.connect() as connection:
        connection.execute("DELETE FROM items WHERE item = 7 * 1000003")
        assert run_vacuum(connection) == []
    stop_with_saved_blocks(cluster)
    assert b"category-3" in get_file_path(cluster).read_bytes()
    cluster.run_command("stop")
    assert find_files(cluster, SECRET.encode()) == []


def test_file_has_no_value_of_a_purged_table(cluster):
    check_revenue(cluster)
    with cluster.connect() as connection:
        connection.execute("DROP TABLE items")
        assert run_vacuum(connection) == []
    cluster.run_command("stop")
    assert find_files(cluster, SECRET.encode()) == []
