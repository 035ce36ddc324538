"""VACUUM after a table with a deletion is discarded, and while a node is added."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from conftest import run_rumordb
from test_history import block_links
from test_membership import connect_with_token, get_node_paths
from test_regressed_frontier import limit_incoming_bandwidth
from test_retention_faults import find_files

# The replicas discard a table a minute after its purge.
DISCARD_DELAY_SECONDS = 70


def connect_with_notices(cluster):
    connection, notices = connect_with_token(cluster, 0), []
    connection.execute("SET statement_timeout = '90s'")
    connection.add_notice_handler(lambda notice: notices.append(notice.severity))
    return connection, notices


def test_vacuum_erases_the_deleted_values_of_discarded_tables(start_cluster):
    cluster, secrets = start_cluster(memory_mib=256), [os.urandom(32), os.urandom(32)]
    connection, notices = connect_with_notices(cluster)
    for index, command in enumerate(["DROP TABLE", "TRUNCATE"]):
        connection.execute(f"CREATE TABLE customers_{index} (id int PRIMARY KEY, secret bytea)")
        connection.execute(f"INSERT INTO customers_{index} VALUES (1, %s)", [secrets[index]])
        connection.execute(f"DELETE FROM customers_{index} WHERE id = 1")
        connection.execute(f"{command} customers_{index}")
    connection.execute("PURGE system.recycle_bin")
    time.sleep(DISCARD_DELAY_SECONDS)
    assert all(find_files(cluster, secret) for secret in secrets)
    connection.execute("VACUUM")
    assert "WARNING" not in notices
    assert not any(find_files(cluster, secret) for secret in secrets)


def test_added_node_does_not_count_as_an_unreachable_one(start_cluster, spawn_node):
    """The slow link to n3 prolongs the VACUUM. Meanwhile n2 stops answering it, and n4 is added."""
    cluster, secret = start_cluster(memory_mib=256), os.urandom(32)
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, secret bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY, note text)",
        "INSERT INTO sales SELECT i, md5(i::text) FROM generate_series(1, 600000) i",
    )
    connection, notices = connect_with_notices(cluster)
    value = os.urandom(5000) + secret + os.urandom(5000)
    connection.execute("INSERT INTO customers VALUES (1, %s)", [value])
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
    with ThreadPoolExecutor() as executor, ExitStack() as faults:
        with limit_incoming_bandwidth(cluster, 3):
            spawn_node(*get_node_paths(cluster, 3))
            time.sleep(4)
            reader = connect_with_token(cluster, 1)
            reader.execute("BEGIN; SELECT count(*) FROM customers")
            connection.execute("DELETE FROM customers")
            vacuum = executor.submit(connection.execute, "VACUUM")
            time.sleep(3)
            faults.enter_context(block_links(cluster, [0], [2]))
            reader.execute("COMMIT")
            time.sleep(6)
            run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
            spawn_node(*get_node_paths(cluster, 4))
            time.sleep(2)
        vacuum.result()
    assert "WARNING" in notices or not find_files(cluster, secret)
