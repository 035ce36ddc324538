"""Short statements do not wait behind long queries."""

import threading
import time
from contextlib import suppress

import psycopg
import pytest


class ShortQueryTimeoutError(AssertionError):
    """`SELECT 1` has exceeded its `statement_timeout` beside long queries."""


def check_short_query(start_cluster, analyst_count):
    cluster = start_cluster(memory_mib=256, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE items (item_id bigint PRIMARY KEY, brand text, price int)",
        "INSERT INTO items SELECT id, 'brand-' || id % 3000, id % 900 FROM generate_series(1, 160000) id",
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id bigint, customer_id bigint, quantity int)",
        *(
            f"INSERT INTO sales SELECT id, 1 + id::bigint * 7919 % 160000, id::bigint * 104729 % 1500007, id % 5"
            f" FROM generate_series({start + 1}, {start + 500_000}) id"
            for start in range(0, 6_000_000, 500_000)
        ),
    )
    long_queries = [
        "SELECT item_id, brand, sum(quantity * price) FROM sales JOIN items USING (item_id) GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 100",
        "SELECT quantity, count(DISTINCT customer_id) FROM sales GROUP BY 1",
    ]
    analysts, is_finished = (
        [cluster.connect(index % 3) for index in range(analyst_count)],
        threading.Event(),
    )
    probes = [cluster.connect(index) for index in range(3)]

    def run_long_queries(index):
        while not is_finished.is_set():
            with suppress(psycopg.Error):
                analysts[index].execute(long_queries[index % 2])

    threads = [
        threading.Thread(target=run_long_queries, args=[index], daemon=True)
        for index in range(analyst_count)
    ]
    for probe in probes:
        probe.execute("SET statement_timeout = '10s'")
    for thread in threads:
        thread.start()
    try:
        end_time = time.monotonic() + 60
        while time.monotonic() < end_time:
            for index, probe in enumerate(probes):
                try:
                    probe.execute("SELECT 1")
                except psycopg.errors.QueryCanceled:
                    # A key lookup bypasses admission control, so its latency shows whether the node lacks CPU time.
                    start_time = time.monotonic()
                    probe.execute("SELECT price FROM items WHERE item_id = 1")
                    raise ShortQueryTimeoutError(
                        f"SELECT 1 waited for 10 s at n{index}, where a key lookup then took "
                        f"{time.monotonic() - start_time:.2f} s"
                    ) from None
            time.sleep(0.5)
    finally:
        is_finished.set()
        cluster.kill_nodes()
        for thread in threads:
            thread.join()


@pytest.mark.load_sensitive
@pytest.mark.xfail(
    strict=False,
    raises=ShortQueryTimeoutError,
    reason="memory that a preemption has not freed keeps new queries paused",
)
def test_short_query_does_not_wait_for_long_ones(start_cluster):
    check_short_query(start_cluster, analyst_count=200)


def test_short_query_does_not_wait_for_long_ones_control(start_cluster):
    check_short_query(start_cluster, analyst_count=8)


def check_statements_beside_cursors(start_cluster, cursor_count):
    cluster = start_cluster(node_count=1, memory_mib=512)
    connection, analyst = cluster.connect(), cluster.connect()
    connection.execute("CREATE TABLE items (id bigint PRIMARY KEY, name text)")
    connection.execute(
        "INSERT INTO items SELECT id, repeat(md5(id::text), 8) FROM generate_series(1, 300000) id"
    )
    for _ in range(cursor_count):
        cluster.connect().execute(
            "BEGIN; DECLARE page CURSOR FOR SELECT * FROM items; FETCH 100 FROM page"
        )

    def run_long_query():
        with suppress(psycopg.Error):
            analyst.execute(
                "SELECT count(*) FROM generate_series(1, 100000000000) id WHERE md5(id::text) = ''"
            )

    thread = threading.Thread(target=run_long_query, daemon=True)
    thread.start()
    time.sleep(2)
    # The timeout exceeds the 30 s after which a node may cancel the idle cursors.
    connection.execute("SET statement_timeout = '40s'")
    try:
        for _ in range(20):
            connection.execute("UPDATE items SET name = upper(name) WHERE id = 5")
            connection.execute("SELECT 1")
            time.sleep(0.1)
    finally:
        cluster.kill_nodes()
        thread.join()


def test_statements_beside_idle_cursors_do_not_wait_for_a_long_query(start_cluster):
    check_statements_beside_cursors(start_cluster, cursor_count=12)


def test_statements_beside_idle_cursors_do_not_wait_for_a_long_query_control(start_cluster):
    check_statements_beside_cursors(start_cluster, cursor_count=3)
