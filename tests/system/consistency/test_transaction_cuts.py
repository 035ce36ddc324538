"""The first read of a transaction fixes and checks its cut, whatever its kind."""

import os
import re
import shutil
import threading
from contextlib import contextmanager

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.programs import (
    build_role_dsn,
    run_pg_dump,
)
from support.threads import run_thread

ORDER_COUNT = 1000


def start_order_cluster(start_cluster, receipt_mib):
    cluster = start_cluster()
    cluster.create_roles("archiver", "operator")
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, amount int)",
        f"INSERT INTO orders SELECT id, id FROM generate_series(1, {ORDER_COUNT}) id",
        "CREATE SCHEMA documents; CREATE TABLE documents.receipts (id int PRIMARY KEY, body bytea)",
    )
    with cluster.connect(0, "archiver") as connection:
        for receipt_id in range(receipt_mib):
            connection.execute(
                "INSERT INTO documents.receipts VALUES (%s, %b)", (receipt_id, os.urandom(1 << 20))
            )
        connection.execute("CALL rumordb.wait_until_visible()")
    return cluster


def archive_order(connection, order_id):
    """Move one order to a new table, in one transaction."""
    connection.execute(
        f"CREATE TABLE archive_{order_id} AS SELECT * FROM orders WHERE id = {order_id}; "
        f"DELETE FROM orders WHERE id = {order_id}"
    )


@contextmanager
def run_archiver(cluster):
    """Archive one order every 0.1 s at n0. So every cut has ORDER_COUNT rows in the schema public."""
    connection, is_stopped = cluster.connect(0, "archiver"), threading.Event()

    def archive_orders():
        while not is_stopped.wait(0.1):
            archive_order(connection, fetch_value(connection, "SELECT min(id) FROM orders"))

    with run_thread(archive_orders, is_stopped):
        yield


def check_first_dump_has_all_orders(cluster, waits_until_ready):
    """Start n2, and check the first pg_dump there that succeeds. A dump that fails is a correct outcome."""
    starter = threading.Thread(target=cluster.start_nodes, kwargs={"check": False})
    starter.start()
    if waits_until_ready:
        starter.join()
        connection = cluster.connect(2, "operator")
        wait_until(
            lambda: (
                fetch_value(connection, "SELECT state FROM system.nodes WHERE node = 'n2'") == "up"
            ),
            60,
        )

    def try_dump():
        result = run_pg_dump(
            build_role_dsn(cluster, 2, "operator"), "--data-only", "--schema=public"
        )
        return result if result.returncode == 0 else None

    with run_archiver(cluster):
        dump = wait_until(try_dump, 90, "pg_dump succeeds at n2")
    starter.join()
    order_ids = [
        int(order_id) for order_id in re.findall(r"^(\d+)\t\d+$", dump.stdout, re.MULTILINE)
    ]
    missing_ids = sorted(set(range(1, ORDER_COUNT + 1)) - set(order_ids))
    assert len(order_ids) == ORDER_COUNT, (
        f"pg_dump exited with 0 and stderr {dump.stderr!r}, but lacks the orders {missing_ids}"
    )


def check_dumps_after_disk_replacement(start_cluster, waits_until_ready):
    cluster = start_order_cluster(start_cluster, receipt_mib=100)
    for _ in range(2):
        cluster.kill_nodes(2)
        shutil.rmtree(cluster.nodes[2]["data_directory"])
        check_first_dump_has_all_orders(cluster, waits_until_ready)


def test_pg_dump_at_a_recovering_node_has_one_cut(start_cluster):
    check_dumps_after_disk_replacement(start_cluster, waits_until_ready=False)


def test_pg_dump_at_a_recovering_node_has_one_cut_control(start_cluster):
    check_dumps_after_disk_replacement(start_cluster, waits_until_ready=True)


def check_read_reports_a_void_commit(start_cluster, starts_with_update):
    cluster = start_cluster()
    cluster.create_roles("till")
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, amount int)", "INSERT INTO orders VALUES (1, 1)"
    )
    till, monitor = cluster.connect(0, "till"), cluster.connect(1)
    cluster.partition_nodes(0)
    wait_until(
        lambda: fetch_value(monitor, "SELECT count(*) FROM system.nodes WHERE state = 'down'") == 1
    )
    till.execute("INSERT INTO orders VALUES (2, 2)")
    token_statement = (
        f"SET rumordb.session_token = '{fetch_value(till, 'SHOW rumordb.session_token')}'"
    )
    cluster.kill_nodes(0)
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes()

    def is_commit_void():
        with cluster.connect(1, "till") as probe:
            probe.execute(token_statement)
            with pytest.raises(psycopg.Error) as failure:
                probe.execute("SELECT id FROM orders")
            return "was lost with the disk" in str(failure.value)

    wait_until(is_commit_void, 60, "the commit of order 2 is void")
    connection, notices = cluster.connect(1, "till"), []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute(token_statement)
    try:
        with connection.transaction():
            if starts_with_update:
                connection.execute("UPDATE orders SET amount = amount + 1 WHERE id = 1")
            rows_in_transaction = fetch_rows(connection, "SELECT id FROM orders ORDER BY id")
    except psycopg.Error as error:
        assert error.sqlstate == "58R01"
        return
    try:
        later_result = fetch_rows(connection, "SELECT id FROM orders ORDER BY id")
    except psycopg.Error as error:
        later_result = error.sqlstate
    assert rows_in_transaction == [(1,), (2,)], (
        f"notices: {notices}; the query after COMMIT gave {later_result}"
    )


def test_read_after_an_update_reports_a_void_commit_of_its_token(start_cluster):
    check_read_reports_a_void_commit(start_cluster, starts_with_update=True)


def test_read_after_an_update_reports_a_void_commit_of_its_token_control(start_cluster):
    check_read_reports_a_void_commit(start_cluster, starts_with_update=False)
