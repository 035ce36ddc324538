"""No derived file keeps an erased value that a subquery has put into an aggregation."""

import threading
import time
from itertools import count

import pytest
from support.connections import connect_separate_client
from support.erasure import find_files, run_vacuum

QUERY = """SELECT channel, sum(CASE WHEN channel = (SELECT email FROM customers WHERE id = {id})
           THEN {variant} ELSE quantity END) FROM sales GROUP BY 1"""


@pytest.mark.parametrize(
    ("setting", "round_count"), [("always", 6), ("off", 1)], ids=["partial_aggregates", "control"]
)
def test_vacuum_erases_the_result_of_a_subquery(start_cluster, setting, round_count):
    cluster = start_cluster(3, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, email text)",
        "CREATE TABLE heartbeats (id int PRIMARY KEY)",
        "CREATE TABLE sales (id int PRIMARY KEY, quantity int, channel text)",
        "INSERT INTO sales SELECT n, 1, 'channel ' || n % 3 FROM generate_series(1, 100000) n",
    )
    connection, writer = (connect_separate_client(cluster, 0) for _ in range(2))
    connection.execute(f"SET rumordb.partial_aggregates = {setting}")
    is_finished = threading.Event()

    def insert_heartbeats():
        """Advance the cut, so that the maintenance of partial aggregates is due in each round."""
        for heartbeat_id in count():
            if is_finished.wait(0.1):
                return
            writer.execute(f"INSERT INTO heartbeats VALUES ({heartbeat_id})")

    thread = threading.Thread(target=insert_heartbeats)
    thread.start()
    try:
        for customer_id in range(round_count):
            email = f"erased-customer-{customer_id}@example.com"
            connection.execute(f"INSERT INTO customers VALUES ({customer_id}, '{email}')")
            for variant in [0, 1, 2] * 3:
                connection.execute(QUERY.format(id=customer_id, variant=variant))
            time.sleep(2 + customer_id / 5)
            connection.execute(f"DELETE FROM customers WHERE id = {customer_id}")
            assert run_vacuum(connection) == []
            time.sleep(2)
            assert find_files(cluster, email.encode()) == []
    finally:
        is_finished.set()
        thread.join()
